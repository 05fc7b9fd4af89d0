#pragma once

#include "storage/segment/segment_index.h"

namespace vrlog::storage {

struct RepairResult {
  // The file is intact from the job's start to this offset. If that is below the first of the
  // batches, their position is unknown and nothing was written.
  Offset intact_end;
  // The batch at intact_end is damaged.
  bool is_damaged = false;
  std::size_t written_size = 0;
  Result<> write_result;
  // Replaces the segment's index, whose positions may have changed.
  std::optional<SegmentIndex> index;
};

// Returns an error that a later repair can overcome as it is, and any other as a failed write.
inline Result<RepairResult> make_failed_repair(const Error& error) {
  if (error.code == ErrorCode::kNoSpace || error.code == ErrorCode::kUnavailable ||
      error.code == ErrorCode::kNotFound) {
    return tl::make_unexpected(error);
  }
  return RepairResult{.write_result = tl::make_unexpected(error)};
}

// Replaces the damaged blocks of a file of layout 3 that batches cover, and keeps all intact ones.
// It first corrects each block in their way that needs no peer. Nothing else may write the file.
// New blocks need not have the size of the old ones: if they do not fit, a copy of the file with
// the new blocks takes its name.
struct BlockRepairJob {
  SegmentName name;
  Buffer batches;
  // The job verifies the file up to this offset, which is at least the end of batches.
  Offset verify_end;
  // The end of the segment.
  Offset limit;
  std::size_t index_interval = 0;
  // If false, the job returns kUnavailable instead of renaming a copy.
  bool can_replace_file = true;

  Result<RepairResult> operator()(io::Disk& disk) const;
};

}  // namespace vrlog::storage
