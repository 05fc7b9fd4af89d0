#pragma once

#include "control/agent.h"
#include "node/shard_set.h"

// An absent member that is only paused or cut off does not learn of an attestation. Until its lease
// expires, it would vouch for a snapshot of this disk from before it. See
// journal/design/proof-leases.md.
namespace vrlog::node {

// Calls on_done with stopped_nodes and each other holder of a lease whose address refuses a
// connection or answers with another disk. A timeout, a reset or an EOF is no evidence.
void find_ended_lease_holders(const ShardSet& shards, const control::Agent& agent,
                              std::set<NodeId> stopped_nodes,
                              Function<void(std::set<NodeId>)> on_done);

// Fails if a node that is not in ended_nodes may hold a lease for a replica of shard.
Result<> check_leases_expired(Shard& shard, const std::set<NodeId>& ended_nodes);

}  // namespace vrlog::node
