#pragma once

#include "control/policy/cluster_view.h"

namespace vrlog::control {

// A node deletes a learner that is no longer a target, although a primary with older metadata may
// be making it a member. This returns false if such a membership could then lack a majority.
bool can_change_targets(const ClusterView& view, const Assignment& assignment,
                        const std::vector<NodeId>& new_targets);

// Returns the racks with several nodes, all of them down. Their replicas are rebuilt only after an
// operator's confirmation.
std::set<std::string> list_down_racks(const ClusterView& view);

// Returns the nodes that are being decommissioned or have been down for too long.
std::set<NodeId> list_evicted_nodes(const ClusterView& view);

// Makes the changes that precede plan_repairs. It takes no time for each user partition.
void prepare_repairs(ClusterView& view);

// Returns kUnavailable while a new control primary does not know which nodes are down or full,
// which lasts for at most session_timeout. No plan may be made then.
Result<> check_nodes_reported(const ClusterView& view);

// Replaces targets that are being decommissioned or have been down for too long, and brings groups
// to their topic's replica count, as far as space allows. Returns how many groups changed; one call
// changes a bounded number. Unless it moves a group off one of forced_nodes, a planned change waits
// for a down or full node of a better rack. Unless check_nodes_reported, it leaves everything to
// the PlacementPlanner.
std::size_t repair_assignments(ClusterView& view, const std::vector<NodeId>& forced_nodes = {});

// Their replicas are rebuilt without rereplication_delay, until they return.
void record_lost_nodes(ClusterView& view, const std::vector<NodeId>& nodes);

// Returns whether group is sealed and has no primary, which it may never have again.
bool is_immovable(const ClusterView& view, GroupId group);

// Returns whether node may be retired without moving its replica of group: the node is down, and
// the group is immovable or a partition of consumer offsets whose majority is down. It needs
// is_forced, because any member of such a group may be the only one with its last records.
bool can_abandon_replica(const ClusterView& view, GroupId group, NodeId node, bool is_forced);

// Marks each decommissioning node that has no replica left to move as decommissioned.
void finish_decommissions(ClusterView& view, NodeId forced_node = {});

// Returns a group whose members may be on nodes that its assignment no longer names. No node
// that is down is retired while there is one.
std::optional<GroupId> find_abandoned_move(const ClusterView& view);

}  // namespace vrlog::control
