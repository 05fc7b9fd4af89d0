#include "vsr/node_monitor.h"

#include "vsr/options.h"

namespace vrlog::vsr {

void NodeMonitor::record_message(NodeId node) {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return;
  found->second.message_tick = tick_;
  has_changed_ |= std::exchange(found->second.has_failed, false);
}

void NodeMonitor::record_reset(NodeId node) {
  if (const auto found = nodes_.find(node); found != nodes_.end()) found->second.has_failed = true;
}

bool NodeMonitor::has_node_failed(NodeId node) { return get_state(node).has_failed; }

NodeMonitor::NodeState& NodeMonitor::get_state(NodeId node) {
  NodeState& state = nodes_.try_emplace(node, NodeState{.message_tick = tick_}).first->second;
  state.query_tick = tick_;
  return state;
}

bool NodeMonitor::handle_tick() {
  ++tick_;
  std::erase_if(nodes_, [this](const auto& node) {
    return node.second.watcher_count == 0 &&
           tick_ - node.second.query_tick > kReplicaTimeoutFactor * timeout_ticks_;
  });
  for (auto& [node, state] : nodes_) {
    if (tick_ - state.message_tick <= timeout_ticks_) continue;
    has_changed_ |= !std::exchange(state.has_failed, true);
  }
  return std::exchange(has_changed_, false);
}

std::vector<NodeId> NodeMonitor::list_nodes() const {
  std::vector<NodeId> nodes;
  nodes.reserve(nodes_.size());
  for (const auto& [node, state] : nodes_) nodes.push_back(node);
  return nodes;
}

}  // namespace vrlog::vsr
