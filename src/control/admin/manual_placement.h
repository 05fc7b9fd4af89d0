#pragma once

#include "control/admin/arguments.h"
#include "control/policy/cluster_view.h"

namespace vrlog::control {

// Like place_partitions, but node_lists has the nodes of the partitions from first_index to
// partition_count. An invalid list has ErrorCause::kAssignments.
Result<std::map<GroupId, Assignment>> parse_assignments(const ClusterView& view,
                                                        const TopicDefinition& topic,
                                                        std::uint32_t first_index,
                                                        std::uint32_t partition_count,
                                                        const Json& node_lists);

}  // namespace vrlog::control
