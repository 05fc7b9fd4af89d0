#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "partition/compaction/range_builder.h"
#include "storage/segment/range_salvage.h"

namespace vrlog::partition {

// Writes the bytes of a lost range file again, from the segments and files that it has replaced.
//
// The state does not say how far the pass had read, but it has the file's record count. So the
// later records remove their keys in order, until that many remain. Only a result with the file's
// checksum is returned, which rules out a record that the pass had removed.
class RangeRebuilder {
 public:
  // The records below start had expired before the pass. The segments end at log_end.
  RangeRebuilder(const std::string& directory, GroupId group, storage::RecordInventory inventory,
                 const CompactedRange& range, Offset start, Offset log_end);

  // Reads a few megabytes, blocking. Returns the file's blocks once it has finished.
  Result<std::optional<Buffer>> advance_rebuild(io::Disk& disk);

 private:
  enum class Phase : std::uint8_t { kFindAborts, kSelectKeys, kRemoveReplacedKeys, kBuildFile };

  bool is_phase_finished() const;
  Result<> start_next_phase();
  Result<> add_batch(BatchView batch, bool is_compacted);
  Result<> track_transaction(BatchView batch);
  bool is_visible(BatchView batch) const;
  void add_record(const Record& record);

  storage::InventoryReader reader_;
  CompactedRange range_;
  Offset start_;
  Offset log_end_;
  Phase phase_ = Phase::kFindAborts;
  Offset position_ = start_;
  // The first offset of each producer's open transaction.
  std::map<std::int64_t, Offset> open_transactions_;
  // The marker of each aborted transaction, by producer ID and first offset.
  std::map<std::pair<std::int64_t, Offset>, Offset> abort_markers_;
  // The last offset in the file's range, by the hash of its key.
  absl::flat_hash_map<std::uint64_t, Offset> survivors_;
  RangeBuilder builder_;
};

}  // namespace vrlog::partition
