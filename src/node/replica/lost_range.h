#pragma once

#include "node/replica/replica_caller.h"

// Finds the records that no member can restore, so that a state transfer need not wait for them.
namespace vrlog::node {

// Whether a call has failed because the called replica's records are damaged.
bool is_damage_error(const Error& error);

// Reports the first damaged records from start of node's replica, as a chunk without bytes. Fails
// unless the replicas on all of other_nodes answer that their copies are damaged for good too.
void find_lost_range(ReplicaCaller& caller, GroupId group, NodeId node,
                     std::vector<NodeId> other_nodes, Offset start,
                     Function<void(Result<ReadRecords::Reply>)> on_done);

}  // namespace vrlog::node
