#include "base/heap_pages.h"
#include "replica/lifecycle/replica_set.h"

// The part of ReplicaSet that gives the active replicas their ticks and sends their heartbeats.
namespace vrlog::replica {
namespace {

constexpr std::uint32_t kTicksPerProblemReport = 10;
// The objects of fewer replicas fit in the TLB.
constexpr std::size_t kMinHugeHeapReplicaCount = 256;

}  // namespace

ReplicaSet::HeartbeatsByNode ReplicaSet::handle_tick(MonotonicTime now) {
  if (is_closing_) return {};
  context_.replica_count = running_.size();
  if (running_.size() >= kMinHugeHeapReplicaCount) request_huge_heap_pages();
  context_.running_clock.get_monotonic_time();
  if (monitor_.handle_tick()) handle_liveness_change();
  isolated_tick_count_ =
      !monitor_.list_nodes().empty() && has_peers() ? isolated_tick_count_ + 1 : 0;
  if (context_.disk_check_deadline && *context_.disk_check_deadline <= now) {
    context_.disk_check_deadline.reset();
    for (const GroupId group : running_groups_) schedule_background_advance(group);
  }
  detect_read_failures(now);
  const TickScheduler::Duties duties = ticks_.get_next_duties();
  audit_idle_replicas();
  ticks_.start_tick(running_.size(), now);
  if (duties.should_send_heartbeats) {
    for (const NodeId node : monitor_.list_nodes()) heartbeats_.try_emplace(node);
  }
  if (duties.should_reconcile) update_cache_share();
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
  backlog_.flush_group(group);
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
    watch_members(slot, replica->get_protocol().get_membership());
    schedule_idle_timer(group, slot, now);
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

void ReplicaSet::update_cache_share() {
  context_.entry_cache_share = cache_budget_.update_share(slots_.size());
  for (const GroupId group : cache_budget_.take_oversized_groups())
    find_replica(group)->activate_replica();
}

void ReplicaSet::reconcile_slot(GroupId group, ReplicaSlot& slot, MonotonicTime now) {
  HostedReplica& replica = *slot.replica;
  ticks_.set_needs_every_tick(group, !replica.get_type().has_records() ||
                                         replica.get_protocol().get_role() == vsr::Role::kLearner);
  replica.run_periodic_tasks(now);
  // The budget and the ranking must hold only running groups.
  if (slot.state != SlotState::kRunning) return;
  has_running_transfer_ |= replica.is_transferring();
  const vsr::Replica& protocol = replica.get_protocol();
  cache_budget_.record_size(group, protocol.get_cache_size());
  activity_.record_position(group, protocol.get_commit_id().op, protocol.get_commit_end_offset(),
                            now);
  if (!replica.is_voting() && !awaits_first_contact(replica)) nonvoting_groups_.insert(group);
  slot.follower->run_periodic_tasks(replica);
  const TickedCopy facts = slot.get_tick_facts();
  perform_step(group, plan_lifecycle_step(facts));
  if (facts.is_primary && !is_closing_ && slot.state == SlotState::kRunning)
    slot.follower->reconcile_primary(replica);
}

void ReplicaSet::reconcile_primary(GroupId group) {
  const auto found = running_.find(group);
  if (found == running_.end() || is_closing_) return;
  const auto [replica, slot] = found->second;
  slot->follower->reconcile_primary(*replica);
  if (replica->is_active()) return;
  if (slot->follower->has_running_timer()) return replica->activate_replica();
  schedule_idle_timer(group, *slot, context_.loop.get_monotonic_time());
}

}  // namespace vrlog::replica
