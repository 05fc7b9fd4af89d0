#pragma once

#include "control/agent.h"
#include "control/transport.h"

namespace vrlog::control {

// What all parts of an Agent share.
struct AgentContext {
  AgentOptions options;
  io::EventLoop& loop;
  net::PeerNetwork& network;
  AgentHost& host;
  Transport& transport;
  AgentStatistics statistics;
  // Set by Agent::stop_reporting and by a refusal.
  bool is_stopped = false;
  // Set by Agent::stop_reporting: metadata is published without a write.
  bool has_released_storage = false;
  // False while the CloneCheck runs.
  bool may_register = true;

  NodeId get_node_id() const { return options.node.id; }
  MonotonicTime get_time() const { return loop.get_monotonic_time(); }

  // Returns a random duration in [delay / 2, delay], so that nodes do not act in step.
  Duration add_jitter(Duration delay) const {
    return delay - Duration(loop.generate_random() % ((delay.count() / 2) + 1));
  }

  // Whether node has answered a call with error, as a release without the operation does.
  bool is_refusal(NodeId node, const Error& error) const {
    return error.code != ErrorCode::kTimeout && network.is_connected(node, net::Lane::kRequest);
  }

  void refuse_join(const Error& error) {
    if (!std::exchange(is_stopped, true)) host.handle_join_refusal(error);
  }
};

}  // namespace vrlog::control
