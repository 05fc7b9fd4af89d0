#include "replica/host/hosted_replica.h"

// The part of HostedReplica that runs its ticks and heartbeats, and decides when it is idle.
namespace vrlog::replica {
namespace {

constexpr std::uint32_t kPeriodsPerProbeAnswer = 10;

}  // namespace

void HostedReplica::collect_heartbeats(
    MonotonicTime now, absl::FunctionRef<void(NodeId, const vsr::Heartbeat&)> add_heartbeat) {
  if (!is_suspended_ && fenced_nodes_.empty()) {
    replica_.collect_heartbeats(now, add_heartbeat);
    return;
  }
  replica_.collect_heartbeats(now, [&](NodeId node, vsr::Heartbeat heartbeat) {
    if (is_suspended() || fenced_nodes_.contains(node)) {
      heartbeat.hears_receiver = false;
      heartbeat.view_message.reset();
    }
    add_heartbeat(node, heartbeat);
  });
}

void HostedReplica::handle_tick(MonotonicTime now) {
  if (is_closed()) return;
  is_replay_postponed_ = has_deferred_entries_ = should_resume_entries_ = false;
  liveness_generation_ = context_.liveness_generation;
  replica_.handle_tick(now);
  advance_replica();
}

void HostedReplica::run_periodic_tasks(MonotonicTime now) {
  if (is_closed()) return;
  if (is_leading()) machine_->handle_tick();
  if (++period_count_ % kPeriodsPerProbeAnswer == 0) admission_.answer_probes();
  if (cache_pin_deadline_ && *cache_pin_deadline_ <= now) cache_pin_deadline_.reset();
  wal_sequences_.shrink_if_empty();
  proposals_.release_memory();
  probe_stalled_disk(now);
  expire_requests(now);
  checkpointer_.handle_tick(now);
  fork_monitor_->run_periodic_tasks(!transfer_ && !is_suspended_ && lineage_.head.op > Op{}, now);
  if (!transfer_) state_repair_.review_digests();
  if (machine_->get_record_store() != nullptr) get_record_repair().review_damage();
}

bool HostedReplica::can_delay_heartbeat(NodeId sender, const vsr::Heartbeat& heartbeat) const {
  return replica_.can_delay_heartbeat(sender, heartbeat) && type_.has_records() &&
         !proposals_.has_waiting_barriers() && !admission_.has_probes();
}

void HostedReplica::handle_heartbeat(NodeId sender, const vsr::Heartbeat& heartbeat,
                                     bool is_announcement) {
  replica_.handle_heartbeat(sender, heartbeat, get_time());
  if (is_announcement) return schedule_advance();
  fork_monitor_->handle_heartbeat(heartbeat);
  // Otherwise the replicas of an idle group would keep activating each other.
  if (is_active_ || !replica_.is_quiescent()) schedule_advance();
}

void HostedReplica::activate_replica() {
  if (!std::exchange(is_active_, true)) context_.owner.activate_replica(group_);
}

bool HostedReplica::deactivate_replica() {
  is_active_ = !replica_.is_quiescent() || is_transferring() || is_suspended_ ||
               cache_pin_deadline_ || has_untrimmed_entries_ ||
               !admission_.get_requests().empty() || proposals_.has_waiting_barriers();
  return !is_active_;
}

Duration HostedReplica::get_idle_duration(MonotonicTime now) const {
  const bool is_primary = replica_.get_role() == vsr::Role::kPrimary;
  // A node whose only copy is unusable sends nothing, and waits for the primary's heartbeats.
  const auto is_live = [this](NodeId node) {
    return !context_.owner.has_node_failed(node) ||
           context_.network.is_connected(node, net::Lane::kReplication);
  };
  if (is_primary != is_leading() || has_refused_proposal_ || state_repair_.is_pending() ||
      replica_.has_failed_peer(is_live) || replica_.is_loss_confirmed()) {
    return Duration::zero();
  }
  return std::min(checkpointer_.get_idle_duration(now),
                  is_primary ? machine_->get_idle_duration() : Duration::max());
}

}  // namespace vrlog::replica
