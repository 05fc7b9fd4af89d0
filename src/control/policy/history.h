#pragma once

#include "control/policy/cluster_view.h"

// The changes of the metadata's Lineage.
namespace vrlog::control {

// Starts a branch, and skips the topic IDs that a lost part of the previous one may have issued.
void start_branch(ClusterView& view, std::uint64_t random_value);

void retire_disk(ClusterView& view, DiskId disk);

inline constexpr std::string_view kConversionMessagePrefix = "the control group is converting";

// Adds the changes of a node's copy that the control group has lost, and describes them. A topic is
// deleted only if one of the two histories deleted it. For any other record that both have, the
// copy prevails. Returns kUnavailable until the control group has converted to the copy's format
// version, which the first call starts.
Result<std::vector<std::string>> merge_metadata(ClusterView& view, const MetadataDelta& snapshot,
                                                std::uint64_t random_value);

}  // namespace vrlog::control
