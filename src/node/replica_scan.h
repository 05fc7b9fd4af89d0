#pragma once

#include "node/shard.h"

namespace vrlog::node {

using ReplicaVisitor = Function<void(replica::HostedReplica&, const replica::ReplicaSet&)>;

// Visits the shard's running replicas, batch_size in each iteration of its loop, with appends in
// between. on_done receives false if a replica has stopped before its turn. It can run inside the
// call.
void scan_replicas(Shard& shard, std::size_t batch_size, ReplicaVisitor visit_replica,
                   Function<void(bool)> on_done);

// See NodeStatistics::shards.
void collect_shard_statistics(Shard& shard, Function<void(std::vector<ShardStatistics>)> on_done);

}  // namespace vrlog::node
