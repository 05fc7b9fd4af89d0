#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "base/ids.h"
#include "io/event_loop.h"

namespace vrlog::replica {

// Visits a set of groups in batches, with a pause between them. An event for thousands of replicas,
// and the messages and writes that it causes, then delay no append by more than one batch.
class GroupSweep {
 public:
  // groups may change at any time, also inside a visit.
  GroupSweep(io::EventLoop& loop, const absl::btree_set<GroupId>& groups, std::size_t batch_size);

  // Calls visit once for each group that stays in the set, and for the first batch inside this
  // call. It replaces an unfinished sweep, and begins with the groups that it had not reached.
  // visit must not call start_sweep. speedup divides the time that get_time_per_replica allows.
  // urgent_groups precede the others, in their order, and no pause follows a batch of them.
  void start_sweep(Function<void(GroupId)> visit, std::int64_t speedup = 1,
                   std::vector<GroupId> urgent_groups = {});
  bool is_running() const { return static_cast<bool>(visit_); }
  // Whether the running sweep has yet to visit group.
  bool is_pending(GroupId group) const;

 private:
  void visit_batch();
  // Returns how many groups it has visited.
  std::size_t visit_urgent_groups();
  std::optional<GroupId> find_next_group();

  const absl::btree_set<GroupId>& groups_;
  const std::size_t batch_size_;
  const std::unique_ptr<io::Timer> timer_;
  Function<void(GroupId)> visit_;
  // In reverse order.
  std::vector<GroupId> urgent_groups_;
  absl::flat_hash_set<GroupId> visited_urgent_groups_;
  std::optional<GroupId> last_group_;
  // A sweep that began after this group wraps around, and ends with it.
  std::optional<GroupId> final_group_;
  Duration interval_{};
  bool has_wrapped_ = false;
};

}  // namespace vrlog::replica
