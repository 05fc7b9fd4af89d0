#pragma once

#include <map>
#include <vector>

#include "base/ids.h"

namespace vrlog::vsr {

// Detects silent nodes for all replicas of one shard. It counts ticks instead of time, so a pause
// or overload of the local shard makes no other node fail.
class NodeMonitor {
 public:
  explicit NodeMonitor(std::uint64_t timeout_ticks) : timeout_ticks_(timeout_ticks) {}

  void record_message(NodeId node);
  // The process of node has closed or refused a connection, so it has failed until its next
  // message. handle_tick reports only that message.
  void record_reset(NodeId node);
  // A node is monitored while has_node_failed is called for it, or while it has a watcher.
  void add_watcher(NodeId node) { ++get_state(node).watcher_count; }
  void remove_watcher(NodeId node) { --get_state(node).watcher_count; }
  // The first call for a node starts to monitor it, and its timeout.
  bool has_node_failed(NodeId node);
  // Returns whether any node has failed or returned since the last call.
  bool handle_tick();
  // Returns the monitored nodes, each of which expects a message in every heartbeat interval.
  std::vector<NodeId> list_nodes() const;

 private:
  struct NodeState {
    std::uint64_t message_tick = 0;
    std::uint64_t query_tick = 0;
    std::uint32_t watcher_count = 0;
    bool has_failed = false;
  };

  NodeState& get_state(NodeId node);

  const std::uint64_t timeout_ticks_;
  std::uint64_t tick_ = 0;
  bool has_changed_ = false;
  std::map<NodeId, NodeState> nodes_;
};

}  // namespace vrlog::vsr
