#pragma once

#include "control/policy/layout.h"

namespace vrlog::control {

// Bounds the time for which applying one plan occupies the event loop.
inline constexpr std::size_t kMaxRepairCount = 256;

struct RepairPlan {
  std::vector<Move> moves;
  // The groups that keep an evicted target, or too few, because no suitable node has space. A
  // group is listed once for each such replica, and the most urgent is first.
  std::vector<GroupId> unplaced_groups;
};

// Returns the targets of assignment, in which each learner without space has given its slot back to
// a member that was to leave: if possible to one that is up, and in another rack than the others.
std::vector<NodeId> remove_stopped_learners(const ClusterView& view, GroupId group,
                                            const Assignment& assignment);

SpaceShortfall sum_shortfall(const ClusterView& view, const std::vector<GroupId>& unplaced_groups);

// Returns targets with replica_count nodes and without evicted_nodes, as far as layout has nodes
// with space for the group.
std::vector<NodeId> repair_targets(const ClusterView& view, const Layout& layout,
                                   std::size_t group_index, std::vector<NodeId> targets,
                                   std::size_t replica_count, const std::set<NodeId>& evicted_nodes,
                                   const std::set<NodeId>& avoided_nodes = {});

// Returns whether plan_repairs could have anything to do. It needs no report of a group.
bool may_need_repairs(const ClusterView& view, const std::set<NodeId>& evicted_nodes);

// Plans up to max_move_count changes for repair_assignments. The groups that can lose the fewest
// further members get the space first. It also cancels the copies that a receiver has no space to
// finish, which frees what they have taken.
RepairPlan plan_repairs(const ClusterView& view, const std::set<NodeId>& evicted_nodes,
                        const std::vector<NodeId>& forced_nodes,
                        std::size_t max_move_count = kMaxRepairCount);

}  // namespace vrlog::control
