// Chooses the groups that take a checkpoint to free WAL space. Each takes it as late as possible,
// but never many at once, because WAL writes wait behind their syncs.
// See journal/design/checkpoint-schedule.md.
#pragma once

#include <span>
#include <vector>

#include "storage/wal_index.h"

namespace vrlog::storage {

// A group with applied entries in the WAL.
struct ActiveGroup {
  GroupId group;
  // Its slot in the record table.
  std::uint32_t slot_index = 0;
  // The position of its oldest applied entry.
  WalPosition position = 0;
  bool is_checkpoint_requested = false;
};

struct CheckpointLimits {
  WalPosition head = 0;
  // A group is due at the latest when its position is this far behind head.
  std::uint64_t max_age = 0;
  // The groups that were due within max_age and have applied nothing since. They count for the
  // rate, which would otherwise fall with each checkpoint and make all remaining groups late.
  std::size_t recently_active_count = 0;
  // The space below needed_position is needed even if head does not advance. Its groups are due in
  // order, needed_concurrency at a time.
  WalPosition needed_position = 0;
  std::int64_t needed_concurrency = 1;
};

// Returns the due groups that have no requested checkpoint, oldest first. groups is ordered by
// slot_index.
std::vector<GroupId> select_due_groups(std::span<const ActiveGroup> groups,
                                       const CheckpointLimits& limits);

}  // namespace vrlog::storage
