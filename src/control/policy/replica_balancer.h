#pragma once

#include "control/policy/balance_pass.h"
#include "control/policy/layout.h"

namespace vrlog::control {

// Changes the targets of layout so that vacated_nodes have none and, in this order of priority, so
// that each group is in as many racks as possible, no disk is nearly full or much fuller than the
// mean, and the replica counts, each topic's replicas and the bytes follow the nodes' weights.
// No node receives more than it has space for before any replica leaves it, so the moves can run
// in any order.
void balance_replicas(Layout& layout, const std::vector<NodeId>& vacated_nodes, BalancePass& pass);

}  // namespace vrlog::control
