#pragma once

#include <absl/container/btree_set.h>

#include "io/background_job.h"
#include "replica/options.h"

namespace vrlog::replica {

// Chooses the groups that each tick visits, and spreads the visits over the tick's interval. All
// but the first batch run in a background job.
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
  const absl::btree_set<GroupId>& get_active_groups() const { return active_groups_; }
  // For a replica with short timeouts. Among many replicas, the others get fewer ticks.
  void set_needs_every_tick(GroupId group, bool needs_every_tick);

  // Visits the first batch of the next tick. If the previous tick is unfinished, it continues, and
  // only one batch of the replicas with short timeouts gets this one.
  void start_tick(std::size_t replica_count, MonotonicTime now);
  // Those of the tick that start_tick begins next.
  Duties get_next_duties() const { return get_duties(tick_count_ + 1); }

 private:
  Duties get_duties(std::uint32_t tick_count) const;
  void visit_short_timeout_groups(MonotonicTime now);
  void plan_visits(std::size_t replica_count);
  std::vector<GroupId> select_groups(Duties duties);
  // Returns whether the batch has another visit. Otherwise it schedules the next batch.
  bool visit_next_group();

  const HostOptions& options_;
  io::EventLoop& loop_;
  Callbacks callbacks_;
  io::BackgroundJob job_;
  const std::unique_ptr<io::Timer> timer_ = loop_.create_timer([this] { job_.start_job(); });
  absl::btree_set<GroupId> active_groups_;
  absl::btree_set<GroupId> every_tick_groups_;
  // Where select_groups continues.
  GroupId last_selected_group_;
  std::uint32_t tick_count_ = 0;
  MonotonicTime tick_time_;
  std::vector<std::pair<GroupId, Duties>> visits_;
  std::size_t visited_count_ = 0;
  // The next planned tick then has all duties.
  bool has_skipped_tick_ = false;
};

}  // namespace vrlog::replica
