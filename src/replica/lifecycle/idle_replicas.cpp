#include "replica/lifecycle/replica_set.h"

// The part of ReplicaSet that activates idle replicas: by timers, after a change of a node, and in
// the audit. See journal/design/idle-replicas.md.
namespace vrlog::replica {

void ReplicaSet::watch_members(ReplicaSlot& slot, const format::Membership& membership) {
  if (std::ranges::equal(slot.watched_nodes, membership.members, {}, {}, &format::Member::node))
    return;
  const NodeId local_node = context_.options.node_id;
  for (const NodeId node : slot.watched_nodes) {
    if (node != local_node) monitor_.remove_watcher(node);
  }
  slot.watched_nodes.clear();
  for (const format::Member& member : membership.members) {
    slot.watched_nodes.push_back(member.node);
    if (member.node != local_node) monitor_.add_watcher(member.node);
  }
}

void ReplicaSet::schedule_idle_timer(GroupId group, ReplicaSlot& slot, MonotonicTime now) {
  const TickedCopy facts = slot.get_tick_facts();
  const Duration duration =
      facts.awaits_assignment_change || facts.needs_new_incarnation
          ? Duration::zero()
          : std::min(slot.replica->get_idle_duration(now), slot.follower->get_idle_duration());
  if (duration == Duration::max()) return;
  // Whatever a replica waits for, it polls only once in this interval.
  const Duration min_duration = context_.options.replica.get_quiescent_interval();
  schedule_wake(group, slot, now + std::max(duration, min_duration));
}

void ReplicaSet::schedule_wake(GroupId group, ReplicaSlot& slot, MonotonicTime time) {
  if (time >= slot.wake_time) return;
  wake_timers_.remove_timer(group, std::exchange(slot.wake_time, time));
  wake_timers_.add_timer(group, time);
}

void ReplicaSet::handle_wake_timer(GroupId group) {
  const auto found = slots_.find(group);
  if (found == slots_.end() || is_closing_) return;
  ReplicaSlot& slot = found->second;
  wake_timers_.remove_timer(group, std::exchange(slot.wake_time, MonotonicTime::max()));
  if (slot.state == SlotState::kRunning) slot.replica->activate_replica();
  if (slot.state != SlotState::kUnusable) return;
  mark_unusable(group);
  reconcile_replica(group);
}

void ReplicaSet::mark_unusable(GroupId group) {
  ReplicaSlot& slot = slots_[group];
  slot.state = SlotState::kUnusable;
  schedule_wake(
      group, slot,
      context_.loop.get_monotonic_time() + context_.options.replica.get_quiescent_interval());
}

// Without it, an activation that some condition lacks would never happen.
void ReplicaSet::audit_idle_replicas() {
  const HostOptions& options = context_.options;
  const double max_rate =
      static_cast<double>(running_.size()) / (options.replica.get_quiescent_interval() / 1.0s);
  const double rate = std::min(static_cast<double>(options.idle_audit_rate), max_rate);
  due_audit_count_ += rate * (options.tick_interval / 1.0s);
  for (; due_audit_count_ >= 1 && !running_.empty(); due_audit_count_ -= 1) {
    const auto next = running_groups_.upper_bound(last_audited_group_);
    last_audited_group_ = next != running_groups_.end() ? *next : *running_groups_.begin();
    find_replica(last_audited_group_)->activate_replica();
  }
}

void ReplicaSet::handle_liveness_change() {
  ++context_.liveness_generation;
  const auto advance_if_affected = [this](GroupId group) {
    HostedReplica& replica = *find_replica(group);
    const vsr::Replica& protocol = replica.get_protocol();
    const auto has_failed = [this](const format::Member& member) {
      return member.node != context_.options.node_id && monitor_.has_node_failed(member.node);
    };
    if (replica.is_active() || std::ranges::any_of(protocol.get_membership().members, has_failed) ||
        protocol.has_failed_peer([](NodeId /*node*/) { return true; }))
      replica.schedule_advance();
  };
  liveness_sweep_.start_sweep(advance_if_affected, kFailoverSweepSpeedup,
                              list_busy_groups_without_primary());
}

void ReplicaSet::reconcile_primaries() {
  const auto reconcile_if_primary = [this](GroupId group) {
    if (find_replica(group)->get_protocol().get_leading_view()) reconcile_primary(group);
  };
  primary_sweep_.start_sweep(reconcile_if_primary, kLocalSweepSpeedup);
}

UrgentGroups ReplicaSet::list_busy_groups(
    std::int64_t pause_factor, std::function<bool(const HostedReplica&)> predicate) const {
  return {.groups = activity_.list_busy_groups(context_.loop.get_monotonic_time()),
          .pause_factor = pause_factor,
          .filter = [this, predicate = std::move(predicate)](GroupId group) {
            return predicate(*find_replica(group));
          }};
}

UrgentGroups ReplicaSet::list_busy_groups_without_primary() {
  const auto lacks_primary = [this](const HostedReplica& replica) {
    const NodeId primary = replica.get_primary();
    return primary == NodeId{} ||
           (primary != context_.options.node_id && monitor_.has_node_failed(primary));
  };
  return list_busy_groups(0, lacks_primary);
}

}  // namespace vrlog::replica
