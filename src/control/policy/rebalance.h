#pragma once

#include "control/policy/cluster_view.h"

namespace vrlog::control {

// Returns the changes of targets that balance_replicas makes, and that then even out the primaries
// in all and of each topic. It leaves the control group and down nodes as they are.
std::vector<Move> plan_rebalance(const ClusterView& view);

// Returns the new targets that are not old ones. Each of them copies the group.
std::vector<NodeId> list_added_nodes(const Move& move);

// Starts the next moves of a running rebalance, or ends it. It drops those that no longer fit.
void advance_rebalance(ClusterView& view);

}  // namespace vrlog::control
