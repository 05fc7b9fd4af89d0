#pragma once

#include "control/policy/cluster_view.h"

namespace vrlog::control {

// Returns one line for each topic, user, quota table or cluster setting in which view's metadata
// differs from previous, and for each topic that is deleted although copy has it.
std::vector<std::string> describe_merge(const ClusterView& view, const ClusterMetadata& previous,
                                        const ClusterMetadata& copy);

}  // namespace vrlog::control
