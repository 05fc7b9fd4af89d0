#pragma once

#include "control/policy/cluster_view.h"

// Decides when the groups of a deleted topic can no longer serve a client. A node that knows of the
// deletion refuses clients, and sends no vote to a fenced node. A group has therefore stopped once
// all its other nodes are fenced and are no majority.
namespace vrlog::control {

// Returns the nodes of the cluster that may still use the deleted topic's name for it.
std::vector<NodeId> list_unconfirmed_nodes(const ClusterView& view, const TopicDeletion& deletion);

// Returns the deletion state of topic with current values of fenced_nodes and has_stopped.
TopicDeletion advance_fencing(const ClusterView& view, const Topic& topic, DeletionTimer& timer);

}  // namespace vrlog::control
