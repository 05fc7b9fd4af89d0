#pragma once

#include "cli/dev/local_node.h"
#include "node/process/upgrade_node.h"

namespace vrlog::cli {

// Asks all nodes to upgrade at once, and lets restart permits order them. A stopped node is started
// on the new binary. Returns when all have caught up, or at the first failure.
Result<> roll_nodes(const std::vector<LocalNode>& nodes, const node::UpgradeOptions& options);

}  // namespace vrlog::cli
