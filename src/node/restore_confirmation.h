#pragma once

#include "control/agent.h"
#include "node/shard_set.h"

namespace vrlog::node {

// Runs `node.confirm_restore`: the operator states that no group in which this node's old disk is
// the only member has gained other members since the copy was made.
void confirm_restore(const ShardSet& shards, const control::Agent& agent,
                     control::Agent::AdminCallback on_done);

}  // namespace vrlog::node
