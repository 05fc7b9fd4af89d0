#pragma once

#include <string>

#include "control/agent.h"
#include "node/options.h"

// The background work that a node will do without a further request. Periodic checkpoints, digests,
// scrubbing and retention do not count. Each function describes one item, or returns "".
namespace vrlog::node {

class Shard;

std::string find_pending_node_work(const control::Agent& agent, const control::NodeReport& report);
void find_pending_shard_work(Shard& shard, Function<void(std::string)> on_done);

}  // namespace vrlog::node
