#pragma once

#include "cli/admin_client.h"
#include "cli/dev/local_node.h"

namespace vrlog::cli {

Result<AdminClient> create_admin_client(const LocalNode& node);

// The following functions fail as soon as a node that launcher started has exited.

// Runs cluster.init unless any node belongs to a cluster.
Result<> initialize_if_new(const std::vector<LocalNode>& nodes, NodeLauncher& launcher,
                           Duration timeout);

// Lets a copy of a one-node cluster resume: no other node of nodes can have a later state.
Result<> confirm_restore_if_alone(const std::vector<LocalNode>& nodes, NodeLauncher& launcher,
                                  Duration timeout);

// Waits until each node has joined and all its replicas have caught up.
Result<> wait_until_nodes_ready(std::vector<LocalNode> nodes, NodeLauncher& launcher,
                                Duration timeout);

// Waits until the control group reports every node up and every group healthy.
Result<> wait_until_cluster_healthy(const LocalNode& node, NodeLauncher& launcher,
                                    Duration timeout);

}  // namespace vrlog::cli
