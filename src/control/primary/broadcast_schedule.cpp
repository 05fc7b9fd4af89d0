#include "control/primary/broadcast_schedule.h"

#include "control/rate_limit.h"

namespace vrlog::control {
namespace {

// The mean interval between broadcasts grows with the number of sessions, which bounds the share of
// the CPU that they take: 200 ms at 1,000 nodes.
constexpr Duration kUrgentIntervalPerSession = 200us;
constexpr Duration kDeferredIntervalPerSession = 1ms;
constexpr int kMaxBurstCount = 3;
// The loss of a rack needs one broadcast for its nodes and a few for their groups' new leaders.
constexpr Duration kFailureInterval = 5s;
constexpr int kMaxFailureBurstCount = 6;

// A client waits for a new partition, but neither for the start nor for the end of a move.
bool is_urgent(const MetadataDelta& delta) {
  const auto is_move = [](const auto& entry) {
    const auto& [group, assignment] = entry;
    return group != kControlGroup && !assignment.is_sealed &&
           (assignment.is_moving() || assignment.membership.epoch > MembershipEpoch{});
  };
  return delta.can_delete_topics() || delta.formats || delta.roll || delta.rebalance ||
         !delta.topics.empty() || !delta.users.empty() || !delta.quotas.empty() ||
         !std::ranges::all_of(delta.assignments, is_move) ||
         !std::ranges::all_of(delta.nodes, &NodeInfo::can_lead);
}

}  // namespace

bool BroadcastSchedule::is_upgrading(NodeId node) const {
  const NodeInfo* info = view_.get_metadata().find_node(node);
  return info != nullptr && info->has_upgrade_permit();
}

void BroadcastSchedule::record_deltas(const std::vector<MetadataDelta>& deltas) {
  has_urgent_change_ |= std::ranges::any_of(deltas, is_urgent);
}

void BroadcastSchedule::record_liveness_change(NodeId node) {
  // Clients reach a node that has returned through its peers meanwhile.
  if (!is_upgrading(node) && (view_.is_down(node) || !view_.is_large())) record_failure();
}

void BroadcastSchedule::record_failure() {
  if (has_urgent_change_ || view_.now < next_failure_time_) return;
  has_urgent_change_ = true;
  if (view_.is_large())
    charge_event(next_failure_time_, view_.now, kFailureInterval, kMaxFailureBurstCount);
}

void BroadcastSchedule::record_leader_change(NodeId previous_leader, const LeaderInfo& leader) {
  if (previous_leader == leader.leader || is_upgrading(previous_leader)) return;
  const Assignment* assignment = view_.get_metadata().find_assignment(leader.group);
  const bool has_returned = view_.is_up(previous_leader) && assignment != nullptr &&
                            assignment->target_nodes.front() == leader.leader;
  if (!has_returned) record_failure();
}

void BroadcastSchedule::record_broadcast(MonotonicTime now, std::size_t session_count) {
  const auto count = static_cast<std::int64_t>(session_count);
  const Duration interval = kUrgentIntervalPerSession * count;
  // After a quiet period, a node's failure and its groups' new leaders are sent without a pause.
  if (!should_piggyback()) charge_event(urgent_time_, now, interval, kMaxBurstCount);
  deferred_time_ =
      now + std::min(kDeferredIntervalPerSession * count, view_.options.heartbeat_interval);
  has_urgent_change_ = false;
}

}  // namespace vrlog::control
