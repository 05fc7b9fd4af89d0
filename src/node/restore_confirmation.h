#pragma once

#include "control/agent.h"
#include "node/shard_set.h"

namespace vrlog::node {

// Runs `node.confirm_restore`: the operator accepts the loss of what was written after the copy of
// this node's disk was made, in each group that has no intact majority, and states that no group in
// which it is the only member has gained members since. The argument "topic" limits that to one
// topic.
void confirm_restore(const ShardSet& shards, control::Agent& agent, const nlohmann::json& arguments,
                     control::Agent::AdminCallback on_done);

}  // namespace vrlog::node
