#pragma once

#include "control/policy/cluster_view.h"

namespace vrlog::control {

// Accepts 1, 3 and 5. The message calls the value name.
Result<> validate_replica_count(std::string_view name, std::size_t replica_count);

// Returns kFailedPrecondition if the cluster has fewer than replica_count active nodes.
Result<> check_node_count(const ClusterMetadata& metadata, std::size_t replica_count);

// Returns the assignment of a new group that the present disks of nodes found.
Assignment make_founding_assignment(const ClusterMetadata& metadata, GroupId group,
                                    const std::vector<NodeId>& nodes, FormatVersion version);

// Places the partitions that topic lacks below partition_count. It uses as many racks as possible
// for each, and evens out replicas and primaries, first within the topic and then in total.
// A node with larger disks gets more replicas.
Result<std::map<GroupId, Assignment>> place_partitions(const ClusterView& view,
                                                       const TopicDefinition& topic,
                                                       std::uint32_t partition_count);

// Returns kUnavailable while a majority of some group's founders depends on nodes that have yet to
// register with this primary. They may have another DiskId by now, and would then start as
// learners.
Result<> check_founders(const ClusterView& view, const std::map<GroupId, Assignment>& assignments);

}  // namespace vrlog::control
