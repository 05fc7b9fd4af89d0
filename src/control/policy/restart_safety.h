#pragma once

#include "control/policy/cluster_view.h"

// Whether a node may stop. Drains, permits, rolls and /health/ready all use this one rule: each
// group keeps a majority of members that are caught up, can store appends and hold no restart
// permit, both now and after its pending move. A group of one member is exempt.
//
// Each function returns the reason against a stop, or an empty string.
namespace vrlog::control {

bool has_permit(const ClusterMetadata& metadata, NodeId node);

// Returns true only if every group of node is known to work without it.
bool is_voting_nowhere(const ClusterView& view, NodeId node);

// For a stop of node. A group that takes no appends because of full disks, or whose digests differ,
// needs only a majority that runs, because a restart can be the remedy.
std::string find_restart_blocker(const ClusterView& view, NodeId node);

// For a stop of any one member of the groups of node, which must itself count in each.
std::string find_readiness_blocker(const ClusterView& view, NodeId node);

// For a stop of the permit holders after a change of a group's targets.
std::string find_move_blocker(const ClusterView& view, const Move& move);

}  // namespace vrlog::control
