#pragma once

#include "control/policy/cluster_view.h"

namespace vrlog::control {

// Decides when the control primary sends its changes to all nodes. A roll, a rebalance or an
// overload changes permits, registrations, leaders, members and in-sync sets continuously, but no
// client waits for those changes, because a former primary forwards requests. They are deferred.
// In a large cluster, so are the failures beyond a few in a row, which an overload can cause.
class BroadcastSchedule {
 public:
  explicit BroadcastSchedule(const ClusterView& view) : view_(view) {}

  // Each of these records a change for the next broadcast.
  void record_deltas(const std::vector<MetadataDelta>& deltas);
  void record_liveness_change(NodeId node);
  // previous_leader is NodeId{} for a new group.
  void record_leader_change(NodeId previous_leader, const LeaderInfo& leader);

  // Whether the next broadcast has only changes that no client waits for.
  bool is_deferred() const { return !has_urgent_change_; }
  // Whether each node gets the next broadcast as the answer to a heartbeat, at no cost in packets.
  bool should_piggyback() const { return is_deferred() && view_.is_large(); }
  MonotonicTime get_due_time() const { return is_deferred() ? deferred_time_ : urgent_time_; }
  void record_broadcast(MonotonicTime now, std::size_t session_count);

 private:
  bool is_upgrading(NodeId node) const;
  void record_failure();

  const ClusterView& view_;
  bool has_urgent_change_ = false;
  MonotonicTime urgent_time_;
  MonotonicTime deferred_time_;
  // A failure before this time is deferred.
  MonotonicTime next_failure_time_ = MonotonicTime::min();
};

}  // namespace vrlog::control
