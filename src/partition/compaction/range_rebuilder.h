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
// checksum is returned, which rules out a record that the pass had removed. That checksum also
// decides a transaction whose marker was compacted before it reached this replica.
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
  // Starts again with other outcomes of the undecided transactions, or returns error after the
  // last.
  Result<> select_next_outcomes(Error error);
  void abandon_open_transactions();
  Result<> add_batch(BatchView batch, bool is_compacted);
  Result<> track_transaction(BatchView batch);
  bool is_visible(BatchView batch) const;
  void add_record(const Record& record);

  storage::InventoryReader reader_;
  GroupId group_;
  CompactedRange range_;
  Offset start_;
  Offset log_end_;
  Phase phase_ = Phase::kFindAborts;
  Offset position_ = start_;
  // The first offset of each producer's open transaction.
  std::map<std::int64_t, Offset> open_transactions_;
  // The marker of each aborted transaction, by producer ID and first offset.
  std::map<std::pair<std::int64_t, Offset>, Offset> abort_markers_;
  // The transactions without a marker, with the end of the segments that have their records.
  std::vector<std::pair<std::pair<std::int64_t, Offset>, Offset>> undecided_transactions_;
  // Has a bit for each of them that counts as aborted.
  std::uint32_t abort_mask_ = 0;
  // The last offset in the file's range, by the hash of its key.
  absl::flat_hash_map<std::uint64_t, Offset> survivors_;
  std::optional<RangeBuilder> builder_;
};

}  // namespace vrlog::partition
