#pragma once

#include "cli/mirror/context.h"
#include "cli/mirror/copy_progress.h"

namespace vrlog::cli {

// Detects a key that the source has deleted by a tombstone which expired before the mirror read it.
// A tombstone outlasts delete.retention.ms, so the keys are compared only if the copy has passed a
// gap longer than that after it was last at the source's end.
class TombstoneGuard {
 public:
  explicit TombstoneGuard(MirrorContext& context) : context_(context) {}

  // The source's ends were read after time.
  void record_source_ends(const OffsetMap& ends, WallTime time);
  // Advances progress.tombstone_check. Returns false if the copy may have missed a tombstone and
  // the comparison is postponed, and fails if it has missed one. Where no comparison can tell,
  // it raises progress.unverified_end.
  MirrorResult<bool> check_partition(const PartitionId& id, CopyProgress& progress);

 private:
  struct SourceEnd {
    std::int64_t offset = 0;
    WallTime time;
  };

  // The copy has the source's offsets below position.
  MirrorResult<> compare_keys(const PartitionId& id, CopyProgress& progress, std::int64_t position);

  MirrorContext& context_;
  std::map<PartitionId, SourceEnd> latest_ends_;
  // The ends that the copy has to reach for its next check.
  std::map<PartitionId, SourceEnd> awaited_ends_;
  // It limits a following mirror's comparisons of each partition to a share of the time.
  std::map<PartitionId, MonotonicTime> next_comparison_times_;
};

}  // namespace vrlog::cli
