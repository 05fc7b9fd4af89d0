#pragma once

#include <absl/functional/function_ref.h>

#include "control/metadata.h"

namespace vrlog::control {

// Whether the versions differ in what applies to groups that for_each_changed_group may not report.
bool affects_all_groups(const ClusterMetadata& previous, const ClusterMetadata& current);

// Whether a topic was added, removed or redefined. A change of its assignments does not count.
bool has_changed_topic(const ClusterMetadata& previous, const ClusterMetadata& current);

// Calls callback for each group whose topic definition or assignment may have changed, with its
// current assignment, or null if its topic is gone. If previous is null, every group has changed.
void for_each_changed_group(const ClusterMetadata* previous, const ClusterMetadata& current,
                            absl::FunctionRef<void(GroupId, const Assignment*)> callback);

}  // namespace vrlog::control
