#pragma once

#include <nlohmann/json_fwd.hpp>

#include "control/agent.h"
#include "replica/transfer/replica_caller.h"

namespace vrlog::node {

// Reports the response of `partition.read_replica`. It needs no quorum of any group.
void read_replica(replica::ReplicaCaller& caller, const control::ClusterMetadata& metadata,
                  const nlohmann::json& arguments, Function<void(Result<nlohmann::json>)> on_done);

// Runs `partition.seal_replicas`, which seals each replica that answers. It needs no quorum either.
void seal_replicas(replica::ReplicaCaller& caller, const control::ClusterMetadata& metadata,
                   const nlohmann::json& arguments, Function<void(Result<nlohmann::json>)> on_done);

// Runs `partition.seal`: the control operation of that name, and then seal_replicas.
void seal_partition(replica::ReplicaCaller& caller, control::Agent& agent,
                    const nlohmann::json& arguments, control::ClientCheck is_client_connected,
                    Function<void(Result<nlohmann::json>)> on_done);

// Returns the data partition that the members topic and partition of arguments name.
Result<GroupId> parse_group(const control::ClusterMetadata& metadata,
                            const nlohmann::json& arguments);

}  // namespace vrlog::node
