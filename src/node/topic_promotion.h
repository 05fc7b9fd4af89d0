#pragma once

#include "control/agent.h"
#include "node/shard_set.h"

namespace vrlog::node {

// topic.promote. Without `force`, it is refused if the stored MirrorLag of a partition shows that
// the source has, or may have, records that the target lacks.
void promote_topic(const ShardSet& shards, control::Agent& agent, nlohmann::json arguments,
                   control::ClientCheck is_client_connected, control::Agent::AdminCallback on_done);

}  // namespace vrlog::node
