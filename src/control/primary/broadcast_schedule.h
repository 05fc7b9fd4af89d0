#pragma once

#include "control/policy/cluster_view.h"

namespace vrlog::control {

// Decides when the control primary sends its changes to all nodes. A roll changes permits,
// registrations and leaders continuously, but no client waits for those changes, because a node
// that is being upgraded forwards requests. They are sent about as rarely as keepalives.
class BroadcastSchedule {
 public:
  explicit BroadcastSchedule(const ClusterView& view) : view_(view) {}

  // Each of these records a change for the next broadcast.
  void record_deltas(const std::vector<MetadataDelta>& deltas);
  void record_liveness_change(NodeId node);
  // previous_leader is NodeId{} for a new group.
  void record_leader_change(NodeId previous_leader, const LeaderInfo& leader);

  // Whether the next broadcast has only changes of a roll.
  bool is_deferred() const;
  MonotonicTime get_due_time() const { return is_deferred() ? deferred_time_ : urgent_time_; }
  void record_broadcast(MonotonicTime now, std::size_t session_count);

 private:
  bool is_upgrading(NodeId node) const;

  const ClusterView& view_;
  bool has_urgent_change_ = false;
  // A roll is in progress until this time, which each change of an upgrading node extends.
  std::optional<MonotonicTime> roll_end_time_;
  MonotonicTime urgent_time_;
  MonotonicTime deferred_time_;
};

}  // namespace vrlog::control
