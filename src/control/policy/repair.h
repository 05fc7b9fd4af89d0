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

// Replaces targets that are being decommissioned or have been down for too long, and brings groups
// to their topic's replica count. Returns how many groups changed; one call changes a bounded
// number.
std::size_t repair_assignments(ClusterView& view);

// Marks each decommissioning node that no assignment includes as decommissioned.
void finish_decommissions(ClusterView& view);

// Returns a group whose only member may be on a node that its assignment no longer names. No node
// that is down is retired while there is one.
std::optional<GroupId> find_abandoned_move(const ClusterView& view);

}  // namespace vrlog::control
