#pragma once

#include "cli/mirror/context.h"

namespace vrlog::cli {

// How far a partition is copied. It is derived from the target alone: a mirror stores nothing.
struct CopyPosition {
  std::int64_t target_end = 0;
  // The offset of the source from which records are missing in the target.
  std::int64_t source_offset = 0;
  // The source's end when the position was found.
  std::int64_t initial_source_end = 0;
  // A copied record, which the source must still have.
  std::optional<RecordIdentity> anchor;
  MonotonicTime verification_time;
};

using CopyPositions = std::map<PartitionId, CopyPosition>;

// Moves each empty partition of the target to the source's start, and finds all positions.
Result<CopyPositions> find_copy_positions(MirrorContext& context, const TopicSizes& topics);

}  // namespace vrlog::cli
