#pragma once

#include <absl/container/btree_set.h>

#include "io/event_loop.h"
#include "replica/options.h"

namespace vrlog::replica {

// Chooses the groups that each tick visits, and spreads the visits over the tick's interval.
class TickScheduler {
 public:
  // What a visit does after it has given the replica its tick.
  struct Duties {
    bool should_reconcile = false;
    bool should_send_heartbeats = false;
  };

  struct Callbacks {
    Function<void(GroupId, Duties, MonotonicTime)> visit_group;
    // Follows each batch of visits, except for the one inside start_tick.
    Task finish_batch;
  };

  TickScheduler(const HostOptions& options, io::EventLoop& loop, Callbacks callbacks);

  // Only active groups are visited.
  void activate_group(GroupId group) { active_groups_.insert(group); }
  void deactivate_group(GroupId group) { active_groups_.erase(group); }
  // For a replica with short timeouts. Among many replicas, the others get fewer ticks.
  void set_needs_every_tick(GroupId group, bool needs_every_tick);

  // Completes the previous tick, and visits the first batch of the next one.
  void start_tick(std::size_t replica_count, MonotonicTime now);
  // Those of the tick that start_tick begins next.
  Duties get_next_duties() const { return get_duties(tick_count_ + 1); }

 private:
  Duties get_duties(std::uint32_t tick_count) const;
  std::vector<GroupId> select_groups();
  void visit_groups(std::size_t max_count);

  const HostOptions& options_;
  io::EventLoop& loop_;
  Callbacks callbacks_;
  const std::unique_ptr<io::Timer> timer_;
  absl::btree_set<GroupId> active_groups_;
  absl::btree_set<GroupId> every_tick_groups_;
  // Where select_groups continues.
  GroupId last_selected_group_;
  std::uint32_t tick_count_ = 0;
  MonotonicTime tick_time_;
  std::vector<std::pair<GroupId, Duties>> visits_;
  std::size_t visited_count_ = 0;
};

}  // namespace vrlog::replica
