#pragma once

#include <vector>

#include "node/cluster_view.h"

namespace vrlog::node {

// Returns the peer address of one live node of each build other than own_build_id. It prefers
// connected_nodes, and then the IDs that follow own_node, so that a roll probes no single node from
// the whole cluster.
std::vector<io::Address> select_preflight_peers(const ClusterView& view, NodeId own_node,
                                                const std::string& own_build_id,
                                                const std::vector<NodeId>& connected_nodes);

}  // namespace vrlog::node
