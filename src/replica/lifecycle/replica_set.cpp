#include "replica/lifecycle/replica_set.h"

#include "format/entry_limits.h"
#include "storage/space_monitor.h"

namespace vrlog::replica {
namespace {

constexpr std::size_t kMinLargeReplicaCount = 1000;
constexpr Duration kReportTimePerReplica = 20us;

void send_willingness(HostedReplica& replica, bool is_willing) {
  if (!is_willing && replica.is_leading()) replica.get_machine().prepare_handover();
  replica.send_event([is_willing](vsr::Replica& protocol, MonotonicTime now) {
    protocol.set_willing_to_lead(is_willing, now);
  });
}

// The peers of an idle replica are its members. In a large cluster, few groups include any one
// node.
bool may_have_peer(const HostedReplica& replica, NodeId node) {
  return replica.is_active() ||
         replica.get_protocol().get_membership().find_member(node) != nullptr;
}

storage::SegmentOptions make_segment_options(const HostOptions& options,
                                             std::uint32_t shard_count) {
  storage::SegmentOptions segments = options.segments;
  segments.reserved_disk_size = storage::get_nearly_full_threshold(options.storage, shard_count);
  segments.min_available_size = options.storage.min_available_bytes;
  return segments;
}

}  // namespace

ReplicaSet::ReplicaSet(const Dependencies& dependencies, const Resources& resources,
                       storage::RecoveredShard& recovered)
    : dependencies_(dependencies),
      store_(resources.loop, recovered, *this),
      volume_(resources.volume),
      source_(resources.source),
      segment_cache_(
          resources.loop, make_segment_options(dependencies.options, store_.get_shard_count()),
          [this](std::size_t size) { store_.report_segment_write(size); },
          [this](const Error& error) { store_.report_no_space(error); }),
      context_{.options = dependencies.options,
               .loop = resources.loop,
               .network = dependencies.network,
               .caller = dependencies.caller,
               .store = store_,
               .segment_cache = segment_cache_,
               .limiter = resources.limiter,
               .owner = *this,
               .entry_cache_share = dependencies.options.entry_cache_size,
               .max_command_size = store_.get_max_entry_size() - format::kEntryOverhead},
      batch_size_(dependencies.options.replica_batch_size) {
  if (!recovered.has_proof())
    context_.disk_check_deadline =
        context_.loop.get_monotonic_time() + context_.options.replica.boot_wait;
}

void ReplicaSet::watch_wal_sequence(GroupId group, storage::WalSequence sequence) {
  wal_sequences_.emplace_back(sequence, group);
}

void ReplicaSet::handle_entries_durable(storage::WalSequence sequence) {
  while (!wal_sequences_.empty() && wal_sequences_.front().first <= sequence) {
    HostedReplica* replica = find_replica(wal_sequences_.front().second);
    wal_sequences_.pop_front();
    if (replica != nullptr) replica->handle_wal_progress(sequence);
  }
}

void ReplicaSet::handle_checkpoint_needed(GroupId group) {
  if (HostedReplica* replica = find_replica(group))
    replica->get_checkpointer().request_checkpoint();
}

void ReplicaSet::handle_disk_full_changed(bool is_full) {
  update_willingness();
  for_each_replica([is_full](HostedReplica& replica) {
    if (replica.get_machine().get_record_store() == nullptr) return;
    replica.send_event([is_full](vsr::Replica& protocol, MonotonicTime now) {
      protocol.set_disk_full(is_full, now);
    });
  });
}

void ReplicaSet::handle_backlog_cleared(GroupId group) {
  if (HostedReplica* replica = find_replica(group)) replica->handle_backlog_cleared();
}

void ReplicaSet::handle_fatal_error(const Error& error) {
  handle_replica_error({error.code, error.message, ErrorCause::kStoredFile});
}

void ReplicaSet::handle_replica_error(const Error& error) {
  const bool is_disk_error =
      error.code == ErrorCode::kIo || error.code == ErrorCode::kNotFound ||
      error.code == ErrorCode::kNoSpace ||
      (error.code != ErrorCode::kUnsupportedVersion && error.cause == ErrorCause::kStoredFile);
  if (is_disk_error) return volume_.report_failure(error);
  source_.stop_node(error);
}

GroupSweep& ReplicaSet::get_peer_sweep(NodeId node) {
  return peer_sweeps_.try_emplace(node, context_.loop, running_groups_, batch_size_).first->second;
}

void ReplicaSet::handle_peer_connected(NodeId node) {
  // A restarted member has usually caught up after this time.
  constexpr Duration kCatchUpDelay = 100ms;
  const auto send_connection = [=, this](GroupId group) {
    HostedReplica& replica = *find_current_replica(group);
    if (!may_have_peer(replica, node)) return;
    replica.send_event([&](vsr::Replica& protocol, MonotonicTime now) {
      protocol.handle_peer_connected(node, now);
      if (replica.is_leading()) schedule_reconciliation(group, now + kCatchUpDelay);
    });
  };
  constexpr std::int64_t kMaxRejoinStepCount = 5;
  context_.rejoins.start_rejoin(node,
                                context_.loop.get_monotonic_time() +
                                    (kMaxRejoinStepCount * get_step_duration(running_.size())));
  // The backlog of a busy group would soon exceed its entry cache.
  get_peer_sweep(node).start_sweep(send_connection, 1,
                                   list_busy_groups(1, [](const HostedReplica&) { return true; }));
}

bool ReplicaSet::is_peer_rejoining(NodeId node) const {
  const auto sweep = peer_sweeps_.find(node);
  return (sweep != peer_sweeps_.end() && sweep->second.is_running()) ||
         context_.rejoins.has_pending_groups(node, context_.loop.get_monotonic_time());
}

void ReplicaSet::handle_peer_reset(NodeId node) {
  // Each failed attempt to connect reports another reset.
  if (!reset_nodes_.insert(node).second && running_.size() > batch_size_) return;
  monitor_.record_reset(node);
  ++context_.liveness_generation;
  const auto send_reset = [=, this](GroupId group) {
    if (!reset_nodes_.contains(node)) return;
    HostedReplica& replica = *find_current_replica(group);
    if (!may_have_peer(replica, node)) return;
    replica.send_event([node](vsr::Replica& protocol, MonotonicTime now) {
      protocol.handle_peer_reset(node, now);
    });
  };
  get_peer_sweep(node).start_sweep(send_reset, kFailoverSweepSpeedup,
                                   list_busy_groups_without_primary());
}

void ReplicaSet::set_congested_nodes(std::set<NodeId> nodes) {
  const auto has_congested_primary = [nodes](const HostedReplica& replica) {
    return nodes.contains(replica.get_primary());
  };
  auto send_nodes = [this, nodes = std::move(nodes)](GroupId group) {
    find_current_replica(group)->send_event([&](vsr::Replica& protocol, MonotonicTime now) {
      protocol.handle_congested_nodes(nodes, now);
    });
  };
  congestion_sweep_.start_sweep(std::move(send_nodes), kFailoverSweepSpeedup,
                                list_busy_groups(0, has_congested_primary));
}

void ReplicaSet::set_draining(bool is_draining) {
  is_draining_ = is_draining;
  update_willingness();
}

void ReplicaSet::update_willingness() {
  const bool is_willing =
      !is_draining_ && !store_.is_disk_full() && !source_.is_excluded_from_leading();
  if (std::exchange(is_willing_to_lead_, is_willing) == is_willing) return;
  willingness_timer_->cancel_timer();
  HostedReplica* control = find_replica(kControlGroup);
  if (is_willing || control == nullptr || !control->is_leading() ||
      running_.size() < kMinLargeReplicaCount)
    return sweep_willingness();
  // Every node first reports all its groups to the next control primary.
  send_willingness(*control, false);
  willingness_timer_->start_timer(kReportTimePerReplica * std::ssize(running_));
}

void ReplicaSet::sweep_willingness() {
  const auto send_event = [this](GroupId group) { update_replica_willingness(slots_.at(group)); };
  // Every urgent visit starts a handover, and about a third of the others do.
  willingness_sweep_.start_sweep(send_event, 1, list_busy_groups(2, &HostedReplica::is_leading));
}

void ReplicaSet::update_repair_willingness(ReplicaSlot& slot) {
  const bool avoids_leading =
      slot.needs_repair &&
      (slot.avoids_leading || !slot.replica->get_protocol().get_leading_view());
  if (std::exchange(slot.avoids_leading, avoids_leading) != avoids_leading)
    update_replica_willingness(slot);
}

void ReplicaSet::update_replica_willingness(ReplicaSlot& slot) const {
  send_willingness(*slot.replica, is_willing_to_lead(slot));
}

void ReplicaSet::set_needs_repair(GroupId group, bool needs_repair) {
  const auto found = running_.find(group);
  if (found == running_.end()) return;
  found->second.slot->needs_repair = needs_repair;
  if (!needs_repair) return;
  nonvoting_groups_.insert(group);
  // After a boot, the report must not follow the one in which the primary lists it as in sync.
  problem_timer_->start_timer(Duration::zero());
}

bool ReplicaSet::prepare_leading(HostedReplica& replica) {
  return slots_.at(replica.get_group()).follower->prepare_leading(replica);
}

void ReplicaSet::handle_primary_change(HostedReplica& replica) {
  slots_.at(replica.get_group()).follower->handle_primary_change(replica);
}

std::vector<GroupId> ReplicaSet::list_problem_candidates() const {
  if (running_.size() != slots_.size()) return list_groups();
  return {ticks_.get_active_groups().begin(), ticks_.get_active_groups().end()};
}

// After a boot, the control primary would otherwise get a problem for each of thousands of replicas
// in one message, although none of their primaries counts them as in sync.
bool ReplicaSet::awaits_first_contact(const HostedReplica& replica) const {
  return !replica.get_protocol().has_been_normal() &&
         std::ranges::any_of(peer_sweeps_, [&](const auto& entry) {
           return !reset_nodes_.contains(entry.first) &&
                  entry.second.is_pending(replica.get_group());
         });
}

void ReplicaSet::report_problems() {
  absl::btree_set<GroupId> groups = std::exchange(nonvoting_groups_, {});
  for (const auto& [group, problem] : reported_problems_) groups.insert(group);
  if (running_.size() != slots_.size()) {
    for (const auto& [group, slot] : slots_) {
      if (slot.state != SlotState::kRunning) groups.insert(group);
    }
  }
  std::map<GroupId, ProblemReport> changes;
  for (const GroupId group : groups) {
    const auto slot = slots_.find(group);
    if (slot == slots_.end()) continue;
    if (slot->second.state == SlotState::kRunning) update_repair_willingness(slot->second);
    ProblemReport problem = slot->second.describe_problem();
    // Unlike the problems of describe_problem, this one does not keep the replica from voting.
    if (problem.reason.empty() && slot->second.needs_repair) problem.reason = kRepairProblem;
    if (!problem.reason.empty()) changes.emplace_hint(changes.end(), group, std::move(problem));
  }
  if (changes == reported_problems_) return;
  // A problem that has ended is reported with an empty reason.
  for (const auto& [group, problem] : std::exchange(reported_problems_, changes)) {
    changes.try_emplace(group);
  }
  source_.report_problems(std::move(changes));
}

// node::collect_shard_statistics adds the running replicas.
void ReplicaSet::add_statistics(ReplicaSetStatistics& statistics) const {
  statistics.storage = store_.get_statistics();
  statistics.segments = segment_cache_.get_statistics();
  statistics.transfers = context_.statistics;
  statistics.is_disk_full = store_.is_disk_full();
  statistics.replicas = closed_totals_;
  if (running_.size() == slots_.size()) return;
  statistics.replicas.forked_replica_count = std::ranges::count_if(slots_, [](const auto& entry) {
    const ReplicaSlot& slot = entry.second;
    return slot.state != SlotState::kRunning && slot.replica &&
           slot.replica->get_protocol().get_fork();
  });
}

}  // namespace vrlog::replica
