#pragma once

#include <string>

#include "node/shard.h"

// Passes over a shard's running replicas. Beyond the first few replicas they run as background
// jobs, with appends in between. Each on_done can run inside the call.
namespace vrlog::node {

using ReplicaVisitor = Function<void(replica::HostedReplica&, const replica::ReplicaSet&)>;

// on_done receives false if a replica has stopped before its turn.
void scan_replicas(Shard& shard, ReplicaVisitor visit_replica, Function<void(bool)> on_done);

// Reports the first result of describe that is not empty, with the name of its group, or else an
// empty string. It starts with the groups that a sweep reaches last, so that polling for the effect
// of a sweep is cheap.
void find_replica_problem(Shard& shard,
                          Function<std::string_view(replica::HostedReplica&)> describe,
                          Function<void(std::string)> on_done);
// The same for a relevant group whose copy is not voting in a started view, or does not run.
void find_nonvoting_group(Shard& shard, Function<bool(GroupId)> is_relevant,
                          Function<void(std::string)> on_done);

// See NodeStatistics::shards.
void collect_shard_statistics(Shard& shard, Function<void(std::vector<ShardStatistics>)> on_done);

}  // namespace vrlog::node
