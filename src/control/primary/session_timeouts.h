#pragma once

#include "control/policy/cluster_view.h"
#include "io/event_loop.h"

namespace vrlog::control {

// Finds the sessions whose nodes have been silent for too long. It counts the runs of its own
// timer, so the heartbeats that an overloaded primary has yet to read make no node silent.
//
// In a large cluster, every timeout and return is news for all nodes, which adds to an overload
// that may have caused it. A process that has outlived a timeout therefore gets a longer one, and
// upgrades wait while nodes answer late.
class SessionTimeouts {
 public:
  SessionTimeouts(io::EventLoop& loop, ClusterView& view);

  // Replaces an earlier session of node.
  void add_session(NodeId node, bool is_new_process);
  void remove_session(NodeId node) { activity_times_.erase(node); }
  void record_activity(NodeId node) { activity_times_[node] = time_; }
  // Also removes their sessions.
  std::vector<NodeId> take_expired_nodes();
  // Returns how long the node of an expired session may stay down before it counts as failed.
  Duration get_grace_period() const;

 private:
  void advance_time();

  ClusterView& view_;
  std::unique_ptr<io::Timer> timer_;
  // All times are values of this clock.
  Duration time_{};
  Duration check_time_{};
  absl::flat_hash_map<NodeId, Duration> activity_times_;
  // When the present process of each node last timed out.
  std::map<NodeId, Duration> expiry_times_;
};

}  // namespace vrlog::control
