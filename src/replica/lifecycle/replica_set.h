#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>
#include <map>
#include <ranges>
#include <set>

#include "replica/lifecycle/replica_slot.h"
#include "replica/schedule/activity_ranking.h"
#include "replica/schedule/entry_cache_budget.h"
#include "replica/schedule/group_sweep.h"
#include "replica/schedule/group_timers.h"
#include "replica/schedule/heartbeat_backlog.h"
#include "replica/schedule/tick_scheduler.h"
#include "replica/statistics.h"
#include "replica/volume.h"
#include "storage/data_directory.h"
#include "storage/segment/segment_cache.h"
#include "vsr/node_monitor.h"

namespace vrlog::replica {

// One shard's store and replicas on one volume. It gathers the facts for
// plan_lifecycle_step, and performs the steps.
class ReplicaSet final : storage::ShardListener, ReplicaOwner {
 public:
  using HeartbeatsByNode = std::map<NodeId, std::vector<vsr::Heartbeat>>;

  struct Dependencies {
    const HostOptions& options;
    net::PeerNetwork& network;
    ReplicaCaller& caller;
    DiskId disk_id;
    // Sends the heartbeats of the replicas that a tick visits after handle_tick has returned.
    std::function<void(HeartbeatsByNode)> send_heartbeats;
  };

  struct Resources {
    Volume& volume;
    // The shard's loop, with the volume's disk scheduler.
    io::EventLoop& loop;
    // All sets of a shard share it.
    TransferLimiter& limiter;
    // The constructor does not call it.
    AssignmentSource& source;
  };

  ReplicaSet(const Dependencies& dependencies, const Resources& resources,
             storage::RecoveredShard& recovered);

  // replica_lifecycle.cpp
  Result<> open_replicas(std::vector<storage::RecoveredReplica> recovered);
  // Starts those replicas. It follows the first metadata, and precedes every lifecycle step.
  void start_replicas();
  // Closes every replica and the store. The set can then only be destroyed.
  void close_replicas(Task on_closed);
  // Follows close_replicas. Returns what would take long to destroy.
  std::vector<std::shared_ptr<const void>> take_closed_objects();
  // Like close_replicas, but at once, and without a write to the store.
  void abandon_replicas(Task on_closed);
  // The steps of a ReplicaMove. The set ignores a closed replica's group until it is reopened.
  void close_replica(GroupId group, Task on_closed);
  void transfer_group(GroupId group, ReplicaSet& target) {
    slots_.erase(group);
    target.slots_.try_emplace(group);
  }
  void reopen_replica(vsr::BootState boot,
                      const std::optional<storage::RecoveredCheckpoint>& checkpoint);
  // The replica must not run. Its records stay until a primary has them, and can be salvaged.
  void keep_unusable_replica(const storage::RecoveredReplica& replica);
  // Starts a standby. The set has no other copy of its group.
  void start_recovered_replica(storage::RecoveredReplica recovered);
  bool is_closing() const { return is_closing_; }

  // lifecycle_steps.cpp
  // Also creates the group's replica if the metadata assigns one and the set has none.
  void reconcile_replica(GroupId group);
  void reconcile_replicas();
  // The same with the running replicas in a sweep, for a change that none of them must learn at
  // once.
  void reconcile_replicas_in_sweep();
  // Removes a copy that is closed or has no slot from the store. on_deleted may be null.
  void delete_copy(GroupId group, DeletionProof proof, Task on_deleted);
  // The same for a copy whose facts must permit the deletion.
  void delete_superseded_copy(GroupId group, const SupersededCopy& facts, Task on_deleted);
  // Follows delete_copy of a copy that has a slot.
  void reconcile_removed_replica(GroupId group);
  // Lets the waiting sole members resume, unless a later epoch is known. A topic limits this
  // function and the next to its groups.
  void confirm_restore(std::optional<TopicId> topic);
  // Returns the unusable replicas that need a confirmation. Each becomes an archive, and is then
  // treated as a replica that the backup lacked.
  std::vector<GroupId> confirm_unusable_replicas(std::optional<TopicId> topic);
  AssignmentFacts get_assignment_facts(GroupId group) const {
    return source_.get_assignment_facts(group);
  }

  // These include the replicas that do not run.
  bool has_group(GroupId group) const { return slots_.contains(group); }
  std::size_t count_groups() const { return slots_.size(); }
  std::vector<GroupId> list_groups() const {
    const auto groups = std::views::keys(slots_);
    return {groups.begin(), groups.end()};
  }

  const absl::btree_set<GroupId>& get_running_groups() const { return running_groups_; }
  // Returns a running replica, or null.
  HostedReplica* find_replica(GroupId group) const {
    const auto found = running_.find(group);
    return found == running_.end() ? nullptr : found->second.replica;
  }

  // Returns null unless the group's replica is unusable.
  UnusableSegments* find_unusable_segments(GroupId group) const {
    const auto found = slots_.find(group);
    return found == slots_.end() ? nullptr : found->second.unusable_segments.get();
  }

  void for_each_replica(auto callback) const {
    for (const auto& [group, slot] : slots_) {
      if (slot.state == SlotState::kRunning) callback(*slot.replica);
    }
  }

  // Omits the idle replicas, each of which votes in a started view.
  void for_each_active_replica(auto callback) const {
    for (const GroupId group : ticks_.get_active_groups()) {
      if (HostedReplica* replica = find_replica(group)) callback(*replica);
    }
  }

  // replica_messages.cpp
  // Both ignore a message for a group that the set lacks.
  Result<> handle_frame(NodeId sender, GroupId group, const format::Frame& frame);
  void handle_heartbeat(const ReceivedHeartbeat& received);

  // replica_ticks.cpp
  // Once in each heartbeat interval, returns the heartbeats for every peer node (possibly none).
  HeartbeatsByNode handle_tick(MonotonicTime now);

  void handle_peer_connected(NodeId node);
  void handle_peer_reset(NodeId node);
  void record_message(NodeId sender) {
    monitor_.record_message(sender);
    if (!reset_nodes_.empty()) reset_nodes_.erase(sender);
    isolated_tick_count_ = 0;
  }
  // Whether this shard has peers in its groups, and has heard none of them for failure_timeout.
  bool is_isolated() const {
    return isolated_tick_count_ * context_.options.tick_interval >=
           context_.options.replica.failure_timeout;
  }
  void set_congested_nodes(std::set<NodeId> nodes);
  void set_draining(bool is_draining);
  // Call it when AssignmentSource::is_excluded_from_leading may have changed.
  void update_willingness();
  // Runs GroupFollower::reconcile_primary for each primary, in a sweep.
  void reconcile_primaries();
  std::vector<NodeId> list_heartbeat_peers() const { return monitor_.list_nodes(); }
  void set_max_command_size(std::size_t size) { context_.max_command_size = size; }

  // Returns the groups that can have a problem: those whose replica is active, or does not run.
  std::vector<GroupId> list_problem_candidates() const;
  // Returns why the group's copy is not voting in a started view, or else an empty string.
  std::string describe_problem(GroupId group) const {
    const auto found = slots_.find(group);
    return found != slots_.end() ? found->second.describe_problem().reason : "";
  }
  static constexpr std::string_view kRepairProblem = "its damaged records are not repaired yet";
  bool needs_repair(GroupId group) const {
    const auto found = running_.find(group);
    return found != running_.end() && found->second.slot->needs_repair;
  }
  void add_statistics(ReplicaSetStatistics& statistics) const;
  storage::SegmentCache& get_segment_cache() { return segment_cache_; }
  ReplicaContext& get_context() { return context_; }
  Volume& get_volume() const { return volume_; }

 private:
  // For the sweeps that cause no write and no message.
  static constexpr std::int64_t kLocalSweepSpeedup = 6;

  static constexpr std::int64_t kFailoverSweepSpeedup = 2;

  static constexpr std::size_t kBatchesPerWindow = 4;

  // Limits the creations or deletions in progress. Those of a large topic would otherwise pass each
  // of their stages in one iteration of the event loop.
  struct StepWindow {
    std::size_t running_count = 0;
    // Their step is planned again when a running one has ended.
    std::deque<GroupId> waiting_groups;
  };

  struct RunningReplica {
    HostedReplica* replica = nullptr;
    ReplicaSlot* slot = nullptr;
  };

  // storage::ShardListener
  void handle_entries_durable(storage::WalSequence sequence) override;
  void handle_checkpoint_needed(GroupId group) override;
  void handle_disk_full_changed(bool is_full) override;
  void handle_backlog_cleared(GroupId group) override;
  void handle_fatal_error(const Error& error) override;

  // ReplicaOwner
  void watch_wal_sequence(GroupId group, storage::WalSequence sequence) override;
  bool prepare_leading(HostedReplica& replica) override;
  void handle_primary_change(HostedReplica& replica) override;
  void activate_replica(GroupId group) override { ticks_.activate_group(group); }
  void prepare_handover(NodeId node) override { source_.prepare_handover(node); }
  void schedule_reconciliation(GroupId group, MonotonicTime time) override {
    reconciliation_timers_.add_timer(group, time);
  }
  void schedule_background_advance(GroupId group) override {
    advance_timers_.add_timer(group, context_.loop.get_monotonic_time());
  }
  bool is_peer_rejoining(NodeId node) const override;
  void set_needs_repair(GroupId group, bool needs_repair) override;
  void handle_replica_error(const Error& error) override;
  bool has_node_failed(NodeId node) override { return monitor_.has_node_failed(node); }

  GroupSweep& get_peer_sweep(NodeId node);
  void sweep_willingness();
  bool is_willing_to_lead(const ReplicaSlot& slot) const {
    return is_willing_to_lead_ && !slot.avoids_leading &&
           !unreadable_groups_.contains(slot.replica->get_group());
  }
  void update_replica_willingness(ReplicaSlot& slot) const;
  void update_repair_willingness(ReplicaSlot& slot);
  void report_problems();
  bool awaits_first_contact(const HostedReplica& replica) const;

  // read_failures.cpp
  void detect_read_failures(MonotonicTime now);
  void start_test_write_if_needed(MonotonicTime now);
  void update_unreadable_groups(MonotonicTime now);

  // replica_messages.cpp
  // Returns a running replica that has handled all its earlier messages, or null.
  HostedReplica* find_current_replica(GroupId group);
  void deliver_heartbeat(const ReceivedHeartbeat& received);

  // replica_ticks.cpp
  void visit_group(GroupId group, TickScheduler::Duties duties, MonotonicTime now);
  void audit_idle_replicas();
  void update_cache_share();
  void watch_members(ReplicaSlot& slot, const format::Membership& membership);
  // Arranges the next activation of a running replica that is inactive.
  void schedule_idle_timer(GroupId group, ReplicaSlot& slot, MonotonicTime now);
  void schedule_wake(GroupId group, ReplicaSlot& slot, MonotonicTime time);
  void handle_wake_timer(GroupId group);
  // Keeps reconciling the slot for as long as it is unusable.
  void mark_unusable(GroupId group);
  void handle_liveness_change();
  // Returns the busy groups whose running replica satisfies predicate, the busiest first.
  UrgentGroups list_busy_groups(std::int64_t pause_factor,
                                std::function<bool(const HostedReplica&)> predicate) const;
  // A failover takes them without a pause.
  UrgentGroups list_busy_groups_without_primary();
  void reconcile_slot(GroupId group, ReplicaSlot& slot, MonotonicTime now);
  void reconcile_primary(GroupId group) override;
  bool awaits_peer_sweep(const HostedReplica& replica, NodeId node) const;
  bool has_peers() const;

  // replica_lifecycle.cpp
  Result<> open_replica(vsr::BootState boot,
                        const std::optional<storage::RecoveredCheckpoint>& checkpoint);
  void start_replica(ReplicaSlot& slot);
  void open_and_start_replica(vsr::BootState boot,
                              const std::optional<storage::RecoveredCheckpoint>& checkpoint);
  void create_replica(const format::DurableState& state,
                      std::optional<storage::RecoveredCheckpoint> checkpoint = {});
  void finish_closing();

  // lifecycle_steps.cpp
  void observe_stopped_copy(NodeId sender, const vsr::Heartbeat& heartbeat);
  LifecycleTime get_lifecycle_time() const;
  void plan_and_perform_step(GroupId group, const SlotFacts& facts);
  void perform_step(GroupId group, const LifecycleStep& step);
  void perform(GroupId /*group*/, step::Wait /*step*/) {}
  void perform(GroupId /*group*/, step::SupersedeStandby /*step*/) {}
  void perform(GroupId group, step::Found step);
  void perform(GroupId group, step::CreateLearner step);
  void perform(GroupId group, step::Resume step);
  void perform(GroupId group, step::Run step);
  void perform(GroupId group, step::ApplyAssignment step);
  void perform(GroupId group, step::Suspend step);
  void perform(GroupId group, step::VerifyHistory step);
  void perform(GroupId group, step::ApplyEntries step);
  void perform(GroupId group, step::PrepareReincarnation step);
  void perform(GroupId group, step::Reincarnate step);
  void perform(GroupId group, step::Archive step);
  void perform(GroupId group, step::Delete step);
  bool is_window_full(const StepWindow& window) const {
    return window.running_count >= kBatchesPerWindow * batch_size_;
  }
  void finish_creation();
  void finish_deletion();
  format::Member get_founder(GroupId group) const;
  void create_learner(GroupId group);
  UnusableSegments& get_unusable_segments(GroupId group);

  Dependencies dependencies_;
  storage::ShardStore store_;
  Volume& volume_;
  AssignmentSource& source_;
  storage::SegmentCache segment_cache_;
  ReplicaContext context_;
  // Ticks and sweeps visit this many replicas at once, and the others in background jobs.
  const std::size_t batch_size_;
  std::int64_t isolated_tick_count_ = 0;
  vsr::NodeMonitor monitor_{static_cast<std::uint64_t>(context_.options.replica.failure_timeout /
                                                       context_.options.tick_interval)};
  std::map<GroupId, ReplicaSlot> slots_;
  // Where audit_idle_replicas continues, and how many groups are due there.
  GroupId last_audited_group_;
  double due_audit_count_ = 0;
  absl::flat_hash_map<GroupId, RunningReplica> running_;
  // The keys of running_.
  absl::btree_set<GroupId> running_groups_;
  GroupSweep willingness_sweep_{context_.loop, running_groups_, batch_size_};
  std::unique_ptr<io::Timer> willingness_timer_ =
      context_.loop.create_timer([this] { sweep_willingness(); });
  GroupSweep closing_sweep_{context_.loop, running_groups_, batch_size_};
  GroupSweep liveness_sweep_{context_.loop, running_groups_, batch_size_};
  GroupSweep primary_sweep_{context_.loop, running_groups_, 3 * batch_size_};
  GroupSweep reconciliation_sweep_{context_.loop, running_groups_, batch_size_};
  GroupSweep congestion_sweep_{context_.loop, running_groups_, batch_size_};
  GroupTimers wake_timers_{context_.loop, std::bind_front(&ReplicaSet::handle_wake_timer, this)};
  GroupTimers advance_timers_{context_.loop, [this](GroupId group) {
                                if (HostedReplica* replica = find_replica(group))
                                  replica->continue_replay();
                              }};
  HeartbeatBacklog backlog_{context_.loop, batch_size_,
                            std::bind_front(&ReplicaSet::deliver_heartbeat, this)};
  ActivityRanking activity_;
  // A deletion may have to free the space for which a creation waits.
  StepWindow creations_;
  StepWindow deletions_;
  GroupTimers reconciliation_timers_{context_.loop,
                                     [this](GroupId group) { reconcile_primary(group); }};
  std::map<NodeId, GroupSweep> peer_sweeps_;
  // The nodes that have sent nothing since their connection was reset.
  std::set<NodeId> reset_nodes_;
  // Those of the current batch of visits.
  HeartbeatsByNode heartbeats_;
  TickScheduler ticks_{
      context_.options,
      context_.loop,
      {.visit_group = std::bind_front(&ReplicaSet::visit_group, this),
       .finish_batch = [this] { dependencies_.send_heartbeats(std::exchange(heartbeats_, {})); }}};
  EntryCacheBudget cache_budget_{context_.options.entry_cache_size};
  std::deque<std::pair<storage::WalSequence, GroupId>> wal_sequences_;
  std::map<GroupId, ProblemReport> reported_problems_;
  std::unique_ptr<io::Timer> problem_timer_ = context_.loop.create_timer([this] {
    if (!is_closing_) report_problems();
  });
  // The counters of replicas that no longer exist.
  ReplicaTotals closed_totals_;
  std::vector<std::shared_ptr<const void>> closed_objects_;
  // The replicas whose segment jobs may still run, and the task that waits for all of them.
  std::size_t closing_replica_count_ = 0;
  Task on_replicas_closed_;
  std::uint32_t tick_count_ = 0;
  // The groups that were found not voting, or in need of repair, since the last report of problems.
  absl::btree_set<GroupId> nonvoting_groups_;
  // The groups whose reads keep failing, or wait for a stalled disk.
  std::set<GroupId> unreadable_groups_;
  MonotonicTime next_test_write_time_ = MonotonicTime::min();
  // A tick has found a state transfer or a repair since the last test write.
  bool has_running_transfer_ = false;
  bool is_started_ = false;
  bool is_draining_ = false;
  bool is_willing_to_lead_ = true;
  bool is_closing_ = false;
  Lifetime lifetime_;
};

}  // namespace vrlog::replica
