#pragma once

#include "control/policy/cluster_view.h"

namespace vrlog::control {

// Whether node has registered with metadata's control group since the two histories parted.
bool has_registered_since_fork(const ClusterMetadata& metadata, const ClusterMetadata& copy,
                               NodeId node);

// Returns the definition of each topic that remains after a merge of view's metadata with a node's
// copy. No record that either history would keep is deleted before the usual delay has passed. No
// node has applied merge_version or a later one of either history.
std::vector<TopicDefinition> merge_topics(const ClusterView& view, const ClusterMetadata& copy,
                                          MetadataVersion merge_version);

// If the histories have two groups with this ID, returns the assignment of the one that the merge
// replaces. That of copy stays if a majority of its members still follows that history, unless
// the other has the later membership epoch.
const Assignment* find_displaced_assignment(const ClusterView& view, const ClusterMetadata& copy,
                                            GroupId group);

}  // namespace vrlog::control
