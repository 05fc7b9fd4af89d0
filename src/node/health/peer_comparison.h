#pragma once

#include <map>
#include <set>

#include "node/health/peer_health.h"

// Compares a node with its peers, which are the nodes that share a group with it. A majority is one
// of the peers and the node together. A latency below threshold is never slow.
namespace vrlog::node {

using PeerHealthMap = std::map<NodeId, PeerHealth>;

// Returns the peers whose round trips are delayed far more than those to a majority.
std::set<NodeId> list_delayed_peers(const PeerHealthMap& peers, Duration threshold,
                                    MonotonicTime now);

// Returns a resource in which a majority is far faster than the node of local_report.
SlowResource find_slow_resource(const HealthReport& local_report, const PeerHealthMap& peers,
                                Duration threshold, MonotonicTime now);

// Whether the slow nodes are a minority of node_count if local_node is one of them. If too many
// have become slow at once, it is true for those with the lowest IDs.
bool is_within_minority(NodeId local_node, bool is_slow, const std::set<NodeId>& slow_nodes,
                        std::ptrdiff_t node_count);

}  // namespace vrlog::node
