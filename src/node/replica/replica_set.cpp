#include "node/replica/replica_set.h"

namespace vrlog::node {
namespace {

// The bytes of an entry's frame that are not its body, with room for later format versions.
constexpr std::size_t kEntryOverhead = 256;
constexpr std::uint32_t kTicksPerReconciliation = 2;
constexpr std::uint32_t kTicksPerProblemReport = 10;
// A period is one reconciliation and one heartbeat. With more active replicas than this, each
// period visits only this many, or a tenth of them if that is more.
constexpr std::size_t kVisitsPerPeriod = 1000;
constexpr std::size_t kMaxPeriodsPerVisit = 10;

}  // namespace

ReplicaSet::ReplicaSet(const Dependencies& dependencies, storage::RecoveredShard& recovered)
    : dependencies_(dependencies),
      store_(dependencies.loop, recovered, *this),
      segment_cache_(
          dependencies.loop, dependencies.options.segments,
          [this](std::size_t size) { store_.report_segment_write(size); },
          [this](const Error& error) { store_.report_no_space(error); }),
      limiter_(dependencies.loop, dependencies.options.transfer_rate / dependencies.shard_count),
      context_{.options = dependencies.options,
               .loop = dependencies.loop,
               .network = dependencies.network,
               .caller = dependencies.caller,
               .store = store_,
               .limiter = limiter_,
               .owner = *this,
               .entry_cache_share = dependencies.options.entry_cache_size,
               .max_command_size = store_.get_max_entry_size() - kEntryOverhead} {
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

void ReplicaSet::handle_fatal_error(const Error& error) { dependencies_.node.stop_node(error); }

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

ReplicaSet::HeartbeatsByNode ReplicaSet::handle_tick(MonotonicTime now) {
  const NodeOptions& options = context_.options;
  const bool should_reconcile = ++tick_count_ % kTicksPerReconciliation == 0;
  const bool should_send =
      tick_count_ % std::max<std::int64_t>(options.heartbeat_interval / options.tick_interval, 1) ==
      0;
  const bool ends_period = should_reconcile && should_send;
  if (monitor_.handle_tick()) for_each_replica(std::mem_fn(&HostedReplica::activate_replica));
  isolated_tick_count_ =
      !monitor_.list_nodes().empty() && has_peers() ? isolated_tick_count_ + 1 : 0;
  if (context_.disk_check_deadline && *context_.disk_check_deadline <= now) {
    context_.disk_check_deadline.reset();
    for_each_replica(std::mem_fn(&HostedReplica::schedule_advance));
  }
  if (should_reconcile) activate_next_replicas();
  HeartbeatsByNode heartbeats;
  for (const GroupId group : select_groups(ends_period)) {
    HostedReplica* replica = find_replica(group);
    if (replica == nullptr) {
      if (!slots_.contains(group)) active_groups_.erase(group);
      continue;
    }
    Slot& slot = *running_.at(group).slot;
    replica->handle_tick(now);
    if (should_reconcile) reconcile_slot(group, slot, now);
    if (!should_send || find_replica(group) != replica) continue;
    replica->collect_heartbeats(now, [&](NodeId node, const vsr::Heartbeat& heartbeat) {
      heartbeats[node].push_back(heartbeat);
    });
    // The state machines of the internal topics have timeouts of their own.
    if (ends_period && slot.partition != nullptr &&
        !(slot.reconciler && slot.reconciler->has_running_timer()) &&
        replica->deactivate_replica()) {
      active_groups_.erase(group);
    }
  }
  if (should_send) {
    for (const NodeId node : monitor_.list_nodes()) heartbeats.try_emplace(node);
  }
  if (should_reconcile) update_cache_share();
  if (tick_count_ % kTicksPerProblemReport == 0) report_problems();
  return heartbeats;
}

bool ReplicaSet::has_peers() const {
  return std::ranges::any_of(running_, [](const auto& entry) {
    const HostedReplica& replica = *entry.second.replica;
    return !replica.is_suspended() && replica.get_protocol().get_role() != vsr::Role::kLearner &&
           replica.get_protocol().get_membership().members.size() > 1;
  });
}

// Returns the active groups that this tick visits, in rotation. Without a limit, an overloaded
// shard keeps all replicas active, and their ticks and heartbeats then sustain the overload.
std::vector<GroupId> ReplicaSet::select_groups(bool ends_period) {
  std::vector groups(active_groups_.begin(), active_groups_.end());
  const auto visit_count =
      static_cast<std::ptrdiff_t>(std::max(kVisitsPerPeriod, groups.size() / kMaxPeriodsPerVisit));
  if (std::ssize(groups) <= visit_count) return groups;
  std::ranges::rotate(groups, std::ranges::upper_bound(groups, last_selected_group_));
  if (ends_period) last_selected_group_ = groups[visit_count - 1];
  const auto can_skip = [this](GroupId group) {
    const auto found = running_.find(group);
    return found != running_.end() && !found->second.needs_every_tick;
  };
  groups.erase(std::remove_if(groups.begin() + visit_count, groups.end(), can_skip), groups.end());
  return groups;
}

// Activates every replica once in each quiescent interval, an equal number at each call.
void ReplicaSet::activate_next_replicas() {
  const NodeOptions& options = context_.options;
  const std::size_t call_count =
      std::max<std::int64_t>(vsr::kQuiescentIntervalFactor * options.replica.failure_timeout /
                                 (kTicksPerReconciliation * options.tick_interval),
                             1);
  auto slot = slots_.upper_bound(last_activated_group_);
  for (std::size_t count = 0; count * call_count < slots_.size(); ++count, ++slot) {
    if (slot == slots_.end()) slot = slots_.begin();
    last_activated_group_ = slot->first;
    if (slot->second.state == SlotState::kRunning) slot->second.replica->activate_replica();
    if (slot->second.state == SlotState::kUnusable && metadata_) reconcile_replica(slot->first);
  }
}

void ReplicaSet::reconcile_slot(GroupId group, Slot& slot, MonotonicTime now) {
  running_.at(group).needs_every_tick =
      slot.partition == nullptr || slot.replica->get_protocol().get_role() == vsr::Role::kLearner;
  slot.replica->run_periodic_tasks(now);
  cache_sizes_[group] = slot.replica->get_protocol().get_cache_size();
  has_nonvoting_replica_ |= !slot.replica->is_voting();
  update_reconciler(slot);
  if (slot.reconciler) {
    report_group(slot);
    slot.reconciler->reconcile_group(*metadata_, dependencies_.view.find_leader(group), now);
  } else if (slot.replica->get_protocol().get_fork()) {
    // It must apply its committed entries, so that a checkpoint holds them.
    slot.replica->set_suspended(false);
    if (slot.replica->get_fork_monitor().should_archive()) archive_replica(*slot.replica);
  } else if (slot.removal_time) {
    reconcile_replica(group);
  } else if (slot.replica->get_protocol().needs_new_incarnation()) {
    reincarnate_replica(*slot.replica);
  } else {
    // A view change with every member can make a started reincarnation unnecessary.
    slot.replica->set_suspended(false);
    confirm_current_epoch(slot);
  }
}

// Busy replicas share what the replicas below their share leave unused.
void ReplicaSet::update_cache_share() {
  std::size_t remaining_size = context_.options.entry_cache_size;
  std::size_t busy_count = 0;
  // The result does not depend on the order of iteration.
  for (const auto& [group, size] : cache_sizes_) {
    if (size >= context_.entry_cache_share / 2) {
      ++busy_count;
    } else {
      remaining_size -= std::min(remaining_size, size);
    }
  }
  context_.entry_cache_share =
      std::max(remaining_size / std::max<std::size_t>(busy_count, 1),
               context_.options.entry_cache_size / std::max<std::size_t>(slots_.size(), 1));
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
  broadcast_event([&](vsr::Replica& protocol, MonotonicTime now) {
    protocol.set_willing_to_lead(is_willing, now);
  });
}

void ReplicaSet::handle_primary_change(HostedReplica& replica) {
  dependencies_.router.handle_primary_hint(replica.get_group(), replica.get_primary());
  Slot& slot = slots_.at(replica.get_group());
  update_reconciler(slot);
  report_group(slot);
}

void ReplicaSet::update_reconciler(Slot& slot) const {
  const std::optional<format::EpochView> view = slot.replica->get_protocol().get_leading_view();
  if (std::exchange(slot.reconciler_view, view) == view) return;
  slot.reconciler.reset();
  if (view) slot.reconciler.emplace(context_, *slot.replica);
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

std::map<GroupId, std::string> ReplicaSet::list_problems() const {
  std::map<GroupId, std::string> problems;
  for (const auto& [group, slot] : slots_) {
    if (slot.state == SlotState::kUnusable) {
      problems[group] = "its durable record or checkpoint is lost, and it waits for a primary";
    } else if (slot.state != SlotState::kRunning) {
      problems[group] = "its files are being created or removed";
    } else if (const std::optional<vsr::Fork>& fork = slot.replica->get_protocol().get_fork()) {
      problems[group] = describe_fork(*fork);
    } else if (!slot.replica->is_voting()) {
      const vsr::ReplicaStatus status = slot.replica->get_protocol().get_status();
      problems[group] = status.wait_reason.empty() ? "it is a learner" : status.wait_reason;
    }
  }
  return problems;
}

void ReplicaSet::report_problems() {
  if (!std::exchange(has_nonvoting_replica_, false) && reported_problems_.empty() &&
      running_.size() == slots_.size()) {
    return;
  }
  std::map<GroupId, std::string> changes = list_problems();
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
