#pragma once

#include "node/process/channel.h"
#include "node/process/node_runtime.h"
#include "node/process/supervision.h"
#include "node/process/upgrade_requester.h"

namespace vrlog::node {

// What the main thread of `node start` owns.
struct NodeProcess {
  SignalQueue& signals;
  NodeRuntime runtime;
  // Absent if another process holds the name.
  io::Descriptor upgrade_listener{};
  // The exit of this process can make the kernel kill its successor.
  bool can_end_container = false;
};

// Serves one `node upgrade` command as the predecessor. Returns whether this process has released
// its storage and must exit, or an error if it has done so and no successor serves the node.
Result<bool> serve_upgrade(NodeProcess& process, Channel command);
// The same for any requester.
Result<bool> perform_upgrade(NodeProcess& process, UpgradeRequester& requester,
                             UpgradeRequest request);
// Runs only the preflight of binary, which changes nothing.
Result<BuildInfo> check_upgrade(NodeProcess& process, const std::string& binary);

// Boots the node as the successor. It returns once this process is responsible for the node.
Result<> take_over_node(NodeProcess& process, Channel& predecessor);

// The next two functions only log a failure: a node with a full disk must still boot.
void publish_process_id(const NodeConfig& config);
void publish_binary(const NodeConfig& config);

}  // namespace vrlog::node
