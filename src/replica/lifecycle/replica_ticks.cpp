#include "replica/lifecycle/replica_set.h"

// The part of ReplicaSet that gives the active replicas their ticks and sends their heartbeats.
namespace vrlog::replica {
namespace {

constexpr std::uint32_t kTicksPerProblemReport = 10;

}  // namespace

ReplicaSet::HeartbeatsByNode ReplicaSet::handle_tick(MonotonicTime now) {
  if (is_closing_) return {};
  context_.replica_count = running_.size();
  if (monitor_.handle_tick()) {
    activate_all_replicas();
  }
  isolated_tick_count_ =
      !monitor_.list_nodes().empty() && has_peers() ? isolated_tick_count_ + 1 : 0;
  if (context_.disk_check_deadline && *context_.disk_check_deadline <= now) {
    context_.disk_check_deadline.reset();
    for_each_replica(std::mem_fn(&HostedReplica::schedule_advance));
  }
  const TickScheduler::Duties duties = ticks_.get_next_duties();
  if (duties.should_reconcile) activate_next_replicas();
  ticks_.start_tick(running_.size(), now);
  if (duties.should_send_heartbeats) {
    for (const NodeId node : monitor_.list_nodes()) heartbeats_.try_emplace(node);
  }
  if (duties.should_reconcile)
    context_.entry_cache_share = cache_budget_.update_share(slots_.size());
  if (++tick_count_ % kTicksPerProblemReport == 0) report_problems();
  return std::exchange(heartbeats_, {});
}

void ReplicaSet::visit_group(GroupId group, TickScheduler::Duties duties, MonotonicTime now) {
  const auto found = running_.find(group);
  if (found == running_.end()) {
    if (!slots_.contains(group)) ticks_.deactivate_group(group);
    return;
  }
  HostedReplica* replica = found->second.replica;
  ReplicaSlot& slot = *found->second.slot;
  replica->handle_tick(now);
  if (duties.should_reconcile) reconcile_slot(group, slot, now);
  if (!duties.should_send_heartbeats || find_replica(group) != replica) return;
  replica->collect_heartbeats(now, [&](NodeId node, const vsr::Heartbeat& heartbeat) {
    // Even an empty bundle opens the connection.
    std::vector<vsr::Heartbeat>& bundle = heartbeats_[node];
    if (!awaits_peer_sweep(*replica, node)) bundle.push_back(heartbeat);
  });
  // The state machines of the internal topics have timeouts of their own.
  if (duties.should_reconcile && replica->get_type().has_records() &&
      !slot.follower->has_running_timer() && replica->deactivate_replica()) {
    ticks_.deactivate_group(group);
  }
}

// A heartbeat makes a restarted member catch up, so those of the ticks must not overtake the sweep
// that paces it. A group that has lost its majority since the boot does not wait.
bool ReplicaSet::awaits_peer_sweep(const HostedReplica& replica, NodeId node) const {
  // The heartbeats that were queued during its boot would all arrive at once.
  if (running_.size() > batch_size_ &&
      !context_.network.is_connected(node, net::Lane::kReplication))
    return true;
  const auto sweep = peer_sweeps_.find(node);
  return sweep != peer_sweeps_.end() && sweep->second.is_pending(replica.get_group()) &&
         (replica.is_voting() || !replica.get_protocol().has_reported_since_boot(node));
}

bool ReplicaSet::has_peers() const {
  return std::ranges::any_of(running_, [](const auto& entry) {
    const HostedReplica& replica = *entry.second.replica;
    return !replica.is_suspended() && replica.get_protocol().get_role() != vsr::Role::kLearner &&
           replica.get_protocol().get_membership().members.size() > 1;
  });
}

void ReplicaSet::activate_all_replicas() {
  constexpr std::int64_t kSpeedup = 100;
  activation_sweep_.start_sweep([this](GroupId group) { find_replica(group)->activate_replica(); },
                                kSpeedup);
}

// Activates every replica once in each quiescent interval, an equal number at each call.
void ReplicaSet::activate_next_replicas() {
  const std::size_t call_count = ticks_.get_activation_period();
  auto slot = slots_.upper_bound(last_activated_group_);
  for (std::size_t count = 0; count * call_count < slots_.size(); ++count, ++slot) {
    if (slot == slots_.end()) slot = slots_.begin();
    last_activated_group_ = slot->first;
    if (slot->second.state == SlotState::kRunning) slot->second.replica->activate_replica();
    if (slot->second.state == SlotState::kUnusable) reconcile_replica(slot->first);
  }
}

void ReplicaSet::reconcile_slot(GroupId group, ReplicaSlot& slot, MonotonicTime now) {
  HostedReplica& replica = *slot.replica;
  ticks_.set_needs_every_tick(group, !replica.get_type().has_records() ||
                                         replica.get_protocol().get_role() == vsr::Role::kLearner);
  replica.run_periodic_tasks(now);
  cache_budget_.record_size(group, replica.get_protocol().get_cache_size());
  if (!replica.is_voting()) nonvoting_groups_.insert(group);
  slot.follower->run_periodic_tasks(replica);
  const TickedCopy facts = slot.get_tick_facts();
  perform_step(group, plan_lifecycle_step(facts));
  if (facts.is_primary) reconcile_primary(group);
}

void ReplicaSet::reconcile_primary(GroupId group) {
  const auto found = running_.find(group);
  if (found == running_.end() || is_closing_) return;
  found->second.slot->follower->reconcile_primary(*found->second.replica);
}

}  // namespace vrlog::replica
