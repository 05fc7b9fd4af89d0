#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace vrlog::replica {

// Ranks the groups of a shard by their recent appends, so that a failover or a handover can begin
// with those for which clients wait.
class ActivityRanking {
 public:
  // Counts the entries since the group's previous call if end_offset has grown.
  void record_position(GroupId group, Op op, Offset end_offset, MonotonicTime now);
  void remove_group(GroupId group) { groups_.erase(group); }

  // Returns the groups with an append in about the last ten seconds, or with many before that. The
  // busiest is first. Groups whose counts have the same power of two, or are below four, follow in
  // the order of their IDs, so that the durable records of a batch share blocks of the table.
  std::vector<GroupId> list_busy_groups(MonotonicTime now) const;

 private:
  struct Activity {
    Op op;
    Offset end_offset;
    // When the group's count of entries, which halves at a fixed interval, will have fallen to 1.
    MonotonicTime decay_time = MonotonicTime::min();
  };

  absl::flat_hash_map<GroupId, Activity> groups_;
};

}  // namespace vrlog::replica
