#pragma once

#include "partition/record_batch.h"

namespace vrlog::cli {

// The last header of a renumbered record. Its value is the record's offset in the source.
inline constexpr std::string_view kSourceOffsetHeader = "vrlog.source.offset";

// Is equal for a record of the source and its copy.
struct RecordIdentity {
  std::int64_t source_offset = 0;
  // Covers the timestamp, key, value and headers.
  Checksum checksum;

  bool operator==(const RecordIdentity&) const = default;
};

RecordIdentity identify_record(const partition::Record& record);
// A record without kSourceOffsetHeader was copied before the first gap, and has kept its offset.
RecordIdentity identify_renumbered_record(partition::Record record);

}  // namespace vrlog::cli
