#pragma once

#include <map>
#include <string>

#include "partition/record_batch.h"

namespace vrlog::simulation {

// Returns the record of a compacted topic that stands for text. Its key, and whether it is a
// tombstone, follow from text.
partition::Record make_keyed_record(std::string_view text);
// Returns the text of a record of any topic, and checks that the rest of the record matches it.
std::string_view get_record_text(const partition::Record& record);

// The text of each record by its offset.
using RecordTexts = std::map<Offset, std::string_view>;

// Compares what readers get from a compacted partition with its uncompacted history.
class CompactionChecker {
 public:
  // A response with high_watermark has omitted the offsets [start, end).
  void observe_gap(Offset start, Offset end, Offset high_watermark);
  // Each omitted record must have been a tombstone, or replaced by a committed record.
  void check_gaps(const RecordTexts& history) const;
  // Replaying records, which one reader got from start on, must give the map of history.
  static void check_replay(const RecordTexts& history, const RecordTexts& records, Offset start);
  // Whether the records below the last batch have no tombstone, and no key that occurs again.
  static bool is_fully_compacted(const RecordTexts& records, std::int64_t max_batch_record_count);

 private:
  // The lowest high watermark with which each offset was omitted.
  std::map<Offset, Offset> omitted_offsets_;
};

}  // namespace vrlog::simulation
