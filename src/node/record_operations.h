#pragma once

#include "control/agent.h"
#include "node/shard_set.h"

// The admin operations that ask the primaries of data partitions.
namespace vrlog::node {

// topic.alter. If it shortens the retention, the response says how much that deletes.
void alter_topic(const ShardSet& shards, control::Agent& agent, Duration record_deletion_delay,
                 const nlohmann::json& arguments, control::ClientCheck is_client_connected,
                 control::Agent::AdminCallback on_done);

// partition.undelete_records.
void undelete_records(const ShardSet& shards, const nlohmann::json& arguments,
                      control::Agent::AdminCallback on_done);

}  // namespace vrlog::node
