#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "io/background_job.h"

namespace vrlog::replica {

// The groups that a sweep visits before the others.
struct UrgentGroups {
  // In the order of their visits.
  std::vector<GroupId> groups;
  // The pause after a batch of them, in pauses of the other batches.
  std::int64_t pause_factor = 0;
  // If set, it is called at each group's turn, and a group for which it returns false is not
  // urgent.
  std::function<bool(GroupId)> filter;
};

// Visits a set of groups in a background job. The job runs in batches with a pause between them,
// which limits the messages and writes that an event for thousands of replicas causes.
class GroupSweep {
 public:
  // groups may change at any time, also inside a visit.
  GroupSweep(io::EventLoop& loop, const absl::btree_set<GroupId>& groups, std::size_t batch_size);

  // Calls visit once for each group that stays in the set, and for the first batch inside this
  // call. It replaces an unfinished sweep, and begins with the groups that it had not reached.
  // visit must not call start_sweep. speedup divides the time that get_time_per_replica allows.
  void start_sweep(Function<void(GroupId)> visit, std::int64_t speedup = 1,
                   UrgentGroups urgent = {});
  bool is_running() const { return static_cast<bool>(visit_); }
  // Whether the running sweep has yet to visit group.
  bool is_pending(GroupId group) const;

 private:
  void start_batch();
  // These return false once the batch or the sweep has ended.
  bool run_step();
  bool visit_urgent_group();
  bool finish_batch(Duration pause);
  std::optional<GroupId> find_next_group();

  io::EventLoop& loop_;
  const absl::btree_set<GroupId>& groups_;
  const std::size_t batch_size_;
  io::BackgroundJob job_{loop_, [this] { return run_step(); }};
  const std::unique_ptr<io::Timer> timer_ = loop_.create_timer([this] { start_batch(); });
  MonotonicTime batch_time_;
  std::size_t batch_visit_count_ = 0;
  Function<void(GroupId)> visit_;
  // Its groups are in reverse order.
  UrgentGroups urgent_;
  absl::flat_hash_set<GroupId> visited_urgent_groups_;
  std::optional<GroupId> last_group_;
  // A sweep that began after this group wraps around, and ends with it.
  std::optional<GroupId> final_group_;
  Duration interval_{};
  bool has_wrapped_ = false;
};

}  // namespace vrlog::replica
