#pragma once

#include "base/node_problem.h"
#include "control/policy/cluster_view.h"

namespace vrlog::control {

// In order of severity.
enum class Health : std::uint8_t { kHealthy, kUnknown, kDegraded, kUnavailable };

struct GroupHealth {
  Health health = Health::kHealthy;
  std::string reason;
};

// A node reports its own problems among those of its replicas, which every format version can hold.
// Their keys are partitions of the control topic that do not exist.
constexpr GroupId get_problem_key(NodeProblem problem) {
  return {.topic = kControlTopic, .partition = static_cast<std::uint32_t>(problem)};
}

// A node with several disks also reports each replica on one that is nearly full, under this key.
// No topic has such a partition, so release 1.4.0 ignores it. It is not for the control group.
constexpr GroupId get_low_space_key(GroupId group) {
  return {.topic = group.topic, .partition = group.partition | (1U << 31U)};
}
// It accompanies those keys. Without it, kLowDiskSpace applies to every replica of the node.
inline constexpr GroupId kLowSpaceListKey{.topic = kConsumerGroupTopic, .partition = UINT32_MAX};

// Returns what node has reported, unless it is down.
NodeProblems list_node_problems(const ClusterView& view, NodeId node);

// Returns whether group counts for health, readiness and permits. The records of a deleted topic
// are needed until its purge. A sealed group counts only while it has a majority, because the
// operator has accepted the loss of that.
bool is_in_service(const ClusterMetadata& metadata, GroupId group, bool has_majority = false);
bool is_in_service(const ClusterView& view, GroupId group);

// Counts the groups of live topics that have one member, which no restart can keep available. With
// nodes, it counts only those whose member is on one of them.
std::size_t count_unreplicated_groups(
    const ClusterMetadata& metadata,
    const std::optional<std::vector<NodeId>>& nodes = std::nullopt);

// Returns whether the primary lists node as in sync and node itself is up and agrees.
bool is_in_sync(const ClusterView& view, const GroupObservation& report, NodeId node);

GroupHealth get_group_health(const ClusterView& view, GroupId group);

// Counts the groups in service in which node is a member that is not in sync.
std::size_t count_lagging_replicas(const ClusterView& view, NodeId node,
                                   std::size_t min_member_count = 1);

}  // namespace vrlog::control
