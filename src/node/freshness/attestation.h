#pragma once

#include "control/agent.h"
#include "node/freshness/peer_generations.h"
#include "node/shard_set.h"

// An operator's statement that disks were not rolled back. Nothing of it is written to a disk.
namespace vrlog::node {

// Runs node.attest_disk: asks each listed node over the peer network, with no control quorum.
void attest_disks(control::Agent& agent, const nlohmann::json& arguments,
                  control::Agent::AdminCallback on_done);

// Makes every replica of this process fresh. It changes nothing if any is known to be restored,
// may have forgotten the clone of another member, or has an absent member with a running lease.
// The operator has stated that the processes of stopped_nodes have ended, and with them their
// leases.
void attest_local_disk(const ShardSet& shards, const control::Agent& agent,
                       const PeerGenerations& generations, const std::vector<NodeId>& stopped_nodes,
                       Function<void(Result<>)> on_done);

}  // namespace vrlog::node
