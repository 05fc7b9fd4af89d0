#include "replica/lifecycle/replica_set.h"

#include "format/entry_limits.h"
#include "vsr/wait_reasons.h"

namespace vrlog::node {
namespace {

constexpr std::size_t kMinLargeReplicaCount = 1000;
constexpr Duration kReportTimePerReplica = 20us;

void send_willingness(HostedReplica& replica, bool is_willing) {
  replica.send_event([is_willing](vsr::Replica& protocol, MonotonicTime now) {
    protocol.set_willing_to_lead(is_willing, now);
  });
}

}  // namespace

ReplicaSet::ReplicaSet(const Dependencies& dependencies, const Resources& resources,
                       storage::RecoveredShard& recovered)
    : dependencies_(dependencies),
      store_(resources.loop, recovered, *this),
      volume_(resources.volume),
      founding_proof_(resources.founding_proof),
      segment_cache_(
          resources.loop, dependencies.options.segments,
          [this](std::size_t size) { store_.report_segment_write(size); },
          [this](const Error& error) { store_.report_no_space(error); }),
      context_{.options = dependencies.options,
               .loop = resources.loop,
               .network = dependencies.network,
               .caller = dependencies.caller,
               .store = store_,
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
  if (HostedReplica* replica = find_replica(group)) replica->schedule_advance();
}

void ReplicaSet::handle_fatal_error(const Error& error) {
  // A read-only file system is kRefused, and the errors of a disk name their path.
  const bool is_disk_error = error.code == ErrorCode::kIo || error.code == ErrorCode::kNotFound ||
                             (error.code != ErrorCode::kUnsupportedVersion &&
                              error.message.find(volume_.get_path()) != std::string::npos);
  if (is_disk_error) return volume_.report_failure(error);
  dependencies_.node.stop_node(error);
}

void ReplicaSet::handle_heartbeat(NodeId sender, const vsr::Heartbeat& heartbeat) {
  if (HostedReplica* replica = find_replica(heartbeat.group)) {
    if (replica->is_suspended()) observe_departed_group(sender, heartbeat);
    replica->handle_heartbeat(sender, heartbeat);
    return;
  }
  const auto slot = slots_.find(heartbeat.group);
  const auto* start_view = heartbeat.find_message<vsr::StartView>();
  if (slot != slots_.end() && slot->second.state == SlotState::kUnusable && start_view != nullptr &&
      start_view->is_serving) {
    replace_unusable_replica(heartbeat.group, sender);
  }
}

GroupSweep& ReplicaSet::get_peer_sweep(NodeId node) {
  return peer_sweeps_.try_emplace(node, context_.loop, running_groups_, batch_size_).first->second;
}

void ReplicaSet::handle_peer_connected(NodeId node) {
  // A restarted member has usually caught up after this time.
  constexpr Duration kCatchUpDelay = 100ms;
  get_peer_sweep(node).start_sweep([=, this](GroupId group) {
    HostedReplica& replica = *find_replica(group);
    replica.send_event([&](vsr::Replica& protocol, MonotonicTime now) {
      protocol.handle_peer_connected(node, now);
      if (replica.is_leading()) schedule_reconciliation(group, now + kCatchUpDelay);
    });
  });
}

bool ReplicaSet::is_peer_rejoining(NodeId node) const {
  const auto sweep = peer_sweeps_.find(node);
  return sweep != peer_sweeps_.end() && sweep->second.is_running();
}

// Only the groups that have lost their primary need the event at once.
void ReplicaSet::handle_peer_reset(NodeId node) {
  const auto send_reset = [node](HostedReplica& replica) {
    replica.send_event([node](vsr::Replica& protocol, MonotonicTime now) {
      protocol.handle_peer_reset(node, now);
    });
  };
  // Each failed attempt to connect reports another reset.
  if (!reset_nodes_.insert(node).second && running_.size() > batch_size_) return;
  get_peer_sweep(node).start_sweep(
      [=, this](GroupId group) {
        if (reset_nodes_.contains(node)) send_reset(*find_replica(group));
      },
      kLocalSweepSpeedup);
  if (!get_peer_sweep(node).is_running()) return;
  for_each_replica([&](HostedReplica& replica) {
    if (replica.get_primary() == node || replica.get_primary() == NodeId{}) send_reset(replica);
  });
}

void ReplicaSet::set_draining(bool is_draining) {
  is_draining_ = is_draining;
  update_willingness();
}

void ReplicaSet::update_willingness() {
  const control::NodeInfo* node =
      metadata_ ? metadata_->find_node(context_.options.node_id) : nullptr;
  // `node drain` applies to the process that was registered then, and not to its successor.
  const bool is_excluded =
      node != nullptr && node->process_id == dependencies_.process_id && !node->can_lead();
  const bool is_willing = !is_draining_ && !store_.is_disk_full() && !is_excluded;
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
  willingness_sweep_.start_sweep([this](GroupId group) {
    send_willingness(*find_replica(group), is_willing_to_lead(slots_.at(group)));
  });
}

void ReplicaSet::update_repair_willingness(Slot& slot) {
  const bool avoids_leading =
      slot.needs_repair &&
      (slot.avoids_leading || !slot.replica->get_protocol().get_leading_view());
  if (std::exchange(slot.avoids_leading, avoids_leading) != avoids_leading)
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
  if (replica.get_group().topic != kConsumerGroupTopic) return true;
  std::unique_ptr<DeletionSurvey>& survey = slots_.at(replica.get_group()).deletion_survey;
  if (!survey) survey = std::make_unique<DeletionSurvey>(context_, dependencies_.node, replica);
  return survey->poll_members();
}

void ReplicaSet::handle_primary_change(HostedReplica& replica) {
  dependencies_.router.handle_primary_hint(replica.get_group(), replica.get_primary());
  Slot& slot = slots_.at(replica.get_group());
  update_reconciler(slot);
  report_group(slot);
}

void ReplicaSet::update_reconciler(Slot& slot) {
  const std::optional<format::EpochView> view = slot.replica->get_protocol().get_leading_view();
  if (std::exchange(slot.reconciler_view, view) == view) return;
  slot.reconciler.reset();
  if (!view) return;
  slot.reconciler.emplace(context_, *slot.replica);
  // A restart permit waits for its first report on digests.
  schedule_reconciliation(slot.replica->get_group(),
                          context_.loop.get_monotonic_time() + context_.options.heartbeat_interval);
}

void ReplicaSet::report_group(Slot& slot) {
  if (!slot.replica->is_leading() || !slot.reconciler) {
    if (!std::exchange(slot.is_reported, false)) return;
    if (slot.reconciler) slot.reconciler->reset_report();
    dependencies_.node.call_agent([group = slot.replica->get_group()](control::Agent& agent) {
      agent.withdraw_group(group);
    });
    return;
  }
  std::optional<control::GroupReport> report =
      slot.reconciler->take_report(context_.loop.get_monotonic_time());
  if (!report) return;
  slot.is_reported = true;
  dependencies_.node.call_agent([report = *std::move(report)](control::Agent& agent) mutable {
    agent.report_group(std::move(report));
  });
}

std::string ReplicaSet::describe_problem(const Slot& slot) {
  if (slot.state == SlotState::kUnusable && slot.is_moved)
    return "its move between disks was interrupted, and it waits for the other disk or a primary";
  if (needs_loss_confirmation(slot)) {
    return fmt::format(
        "{}; if it is newer than a restored backup, `vrlog node confirm-restore` on this node "
        "makes it an archive",
        vsr::kUnusableWaitReason);
  }
  if (slot.unusable_segments && slot.unusable_segments->needs_salvage()) {
    return fmt::format(
        "{}; it has records that no running member has, which `vrlog partition salvage` copies",
        vsr::kUnusableWaitReason);
  }
  if (slot.state == SlotState::kUnusable) return vsr::kUnusableWaitReason;
  if (slot.state != SlotState::kRunning) return "its files are being created or removed";
  const vsr::Replica& protocol = slot.replica->get_protocol();
  if (const std::optional<vsr::Fork>& fork = protocol.get_fork()) return describe_fork(*fork);
  if (slot.replica->is_voting()) return {};
  const vsr::ReplicaStatus status = protocol.get_status();
  return status.wait_reason.empty() ? "it is a learner" : status.wait_reason;
}

std::optional<std::pair<GroupId, std::string>> ReplicaSet::find_problem(
    absl::FunctionRef<bool(GroupId)> is_relevant) const {
  std::string problem;
  const auto has_problem = [&](const auto& entry) {
    problem_group_ = entry.first;
    problem = describe_problem(entry.second);
    return !problem.empty() && is_relevant(entry.first);
  };
  const auto previous = slots_.find(problem_group_);
  if ((previous != slots_.end() && has_problem(*previous)) ||
      std::ranges::any_of(std::views::reverse(slots_), has_problem)) {
    return std::pair(problem_group_, std::move(problem));
  }
  return std::nullopt;
}

bool ReplicaSet::refuses_new_producers(const Slot& slot) {
  return slot.partition != nullptr && slot.replica->is_leading() &&
         slot.partition->get_statistics().is_producer_table_full;
}

std::optional<GroupId> ReplicaSet::find_full_producer_table() const {
  const auto found = running_.find(full_producer_group_);
  if (found == running_.end() || !refuses_new_producers(*found->second.slot)) return std::nullopt;
  return full_producer_group_;
}

void ReplicaSet::report_problems() {
  absl::btree_set<GroupId> groups = std::exchange(nonvoting_groups_, {});
  for (const auto& [group, reason] : reported_problems_) groups.insert(group);
  if (running_.size() != slots_.size()) {
    for (const auto& [group, slot] : slots_) {
      if (slot.state != SlotState::kRunning) groups.insert(group);
    }
  }
  std::map<GroupId, std::string> changes;
  for (const GroupId group : groups) {
    const auto slot = slots_.find(group);
    if (slot == slots_.end()) continue;
    if (slot->second.state == SlotState::kRunning) update_repair_willingness(slot->second);
    std::string problem = describe_problem(slot->second);
    // Unlike the problems of find_problem, this one does not keep the replica from voting.
    if (problem.empty() && slot->second.needs_repair) problem = kRepairProblem;
    if (!problem.empty()) changes.emplace_hint(changes.end(), group, std::move(problem));
  }
  if (changes == reported_problems_) return;
  // A problem that has ended is reported with an empty reason.
  for (const auto& [group, reason] : std::exchange(reported_problems_, changes)) {
    changes.try_emplace(group);
  }
  dependencies_.node.call_agent([changes = std::move(changes)](control::Agent& agent) {
    for (const auto& [group, reason] : changes) agent.report_replica_problem(group, reason);
  });
}

void ReplicaSet::add_statistics(ShardStatistics& statistics) const {
  statistics.storage = store_.get_statistics();
  statistics.segments = segment_cache_.get_statistics();
  statistics.transfers = context_.statistics;
  statistics.is_disk_full = store_.is_disk_full();
  statistics.replicas = closed_totals_;
  statistics.replicas.forked_replica_count = std::ranges::count_if(slots_, [](const auto& entry) {
    return entry.second.replica && entry.second.replica->get_protocol().get_fork();
  });
  for_each_replica([&](const HostedReplica& replica) {
    if (replica.get_group() != kControlGroup && !replica.is_voting() &&
        !replica.get_protocol().get_durable_state().is_sealed &&
        replica.get_protocol().get_role() != vsr::Role::kLearner) {
      ++statistics.replicas.leaderless_replica_count;
    }
    statistics.replicas.add_counters(replica.get_protocol().get_statistics());
    statistics.replicas.add_gauges(replica.get_protocol().get_status(),
                                   replica.get_machine().get_record_store());
  });
}

}  // namespace vrlog::node
