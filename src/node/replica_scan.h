#pragma once

#include <optional>

#include "node/shard.h"

// Passes over a shard's running replicas. Beyond the first few replicas they run as background
// jobs, with appends in between. Each on_done can run inside the call.
namespace vrlog::node {

using ReplicaVisitor = Function<void(replica::HostedReplica&, const replica::ReplicaSet&)>;

// on_done receives false if a replica has stopped before its turn.
void scan_replicas(Shard& shard, ReplicaVisitor visit_replica, Function<void(bool)> on_done);

// Finds a replica that satisfies predicate. It starts with the groups that a sweep reaches last, so
// that polling for the effect of a sweep is cheap.
void search_replicas(Shard& shard, Function<bool(replica::HostedReplica&)> predicate,
                     Function<void(std::optional<GroupId>)> on_done);

// See NodeStatistics::shards.
void collect_shard_statistics(Shard& shard, Function<void(std::vector<ShardStatistics>)> on_done);

}  // namespace vrlog::node
