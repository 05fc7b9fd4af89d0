#include "node/replica/replica_set.h"

// The part of ReplicaSet that gives the active replicas their ticks and sends their heartbeats.
namespace vrlog::node {
namespace {

constexpr std::uint32_t kTicksPerReconciliation = 2;
constexpr std::uint32_t kTicksPerProblemReport = 10;
// A period is one reconciliation and one heartbeat. With more active replicas than this, each
// period visits only this many, or a tenth of them if that is more.
constexpr std::size_t kVisitsPerPeriod = 1000;
constexpr std::size_t kMaxPeriodsPerVisit = 10;
constexpr Duration kMaxBatchInterval = 2ms;
// With more batches, half of the replicas run one tick ahead, so that all ticks have equal work.
constexpr std::size_t kMinStaggeredBatchCount = 8;

struct TickDuties {
  bool should_reconcile = false;
  bool should_send = false;
};

TickDuties get_tick_duties(const NodeOptions& options, std::uint32_t tick_count) {
  const std::int64_t ticks_per_heartbeat =
      std::max<std::int64_t>(options.heartbeat_interval / options.tick_interval, 1);
  return {.should_reconcile = tick_count % kTicksPerReconciliation == 0,
          .should_send = tick_count % ticks_per_heartbeat == 0};
}

}  // namespace

ReplicaSet::HeartbeatsByNode ReplicaSet::handle_tick(MonotonicTime now) {
  if (is_closing_) return {};
  dependencies_.send_heartbeats(visit_groups(SIZE_MAX));
  const NodeOptions& options = context_.options;
  const auto [should_reconcile, should_send] = get_tick_duties(options, ++tick_count_);
  const bool ends_period = should_reconcile && should_send;
  if (monitor_.handle_tick()) {
    activation_sweep_.start_sweep(
        [this](GroupId group) { find_replica(group)->activate_replica(); });
  }
  isolated_tick_count_ =
      !monitor_.list_nodes().empty() && has_peers() ? isolated_tick_count_ + 1 : 0;
  if (context_.disk_check_deadline && *context_.disk_check_deadline <= now) {
    context_.disk_check_deadline.reset();
    for_each_replica(std::mem_fn(&HostedReplica::schedule_advance));
  }
  if (should_reconcile) activate_next_replicas();
  visits_ = {.groups = select_groups(ends_period), .start_time = now};
  HeartbeatsByNode heartbeats = visit_groups(batch_size_);
  if (should_send) {
    for (const NodeId node : monitor_.list_nodes()) heartbeats.try_emplace(node);
  }
  if (should_reconcile) update_cache_share();
  if (tick_count_ % kTicksPerProblemReport == 0) report_problems();
  return heartbeats;
}

ReplicaSet::HeartbeatsByNode ReplicaSet::visit_groups(std::size_t max_count) {
  HeartbeatsByNode heartbeats;
  const MonotonicTime now = context_.loop.get_monotonic_time();
  const std::vector<GroupId>& groups = visits_.groups;
  for (std::size_t count = 0; count < max_count && visits_.visited_count < groups.size(); ++count)
    visit_group(groups[visits_.visited_count++], now, heartbeats);
  visit_timer_->cancel_timer();
  if (visits_.visited_count == groups.size()) return heartbeats;
  // The last batch is due when a fifth of the tick remains.
  const Duration remaining_time =
      visits_.start_time + (context_.options.tick_interval * 4 / 5) - now;
  const auto batch_count =
      static_cast<std::int64_t>((groups.size() - visits_.visited_count) / max_count) + 1;
  visit_timer_->start_timer(
      std::clamp(remaining_time / batch_count, Duration{}, kMaxBatchInterval));
  return heartbeats;
}

void ReplicaSet::visit_group(GroupId group, MonotonicTime now, HeartbeatsByNode& heartbeats) {
  HostedReplica* replica = find_replica(group);
  if (replica == nullptr) {
    if (!slots_.contains(group)) active_groups_.erase(group);
    return;
  }
  Slot& slot = *running_.at(group).slot;
  const bool is_ahead = running_.size() > kMinStaggeredBatchCount * batch_size_ &&
                        (group.topic.value + group.partition) % 2 == 1;
  const auto [should_reconcile, should_send] =
      get_tick_duties(context_.options, tick_count_ + (is_ahead ? 1 : 0));
  replica->handle_tick(now);
  if (should_reconcile) reconcile_slot(group, slot, now);
  if (!should_send || find_replica(group) != replica) return;
  replica->collect_heartbeats(now, [&](NodeId node, const vsr::Heartbeat& heartbeat) {
    heartbeats[node].push_back(heartbeat);
  });
  // The state machines of the internal topics have timeouts of their own.
  if (should_reconcile && slot.partition != nullptr &&
      !(slot.reconciler && slot.reconciler->has_running_timer()) && replica->deactivate_replica()) {
    active_groups_.erase(group);
  }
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
  if (!slot.replica->is_voting()) nonvoting_groups_.insert(group);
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

}  // namespace vrlog::node
