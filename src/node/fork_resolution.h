#pragma once

#include "control/agent.h"
#include "node/shard_set.h"

namespace vrlog::node {

// Runs `node.resolve_forks`: the node's stopped replicas continue in the history of the majority.
void resolve_forks(const ShardSet& shards, NodeId node_id, control::Agent::AdminCallback on_done);

}  // namespace vrlog::node
