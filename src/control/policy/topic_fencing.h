#pragma once

#include "control/policy/cluster_view.h"

// Decides when the groups of a deleted topic can no longer serve a client. A node that knows of the
// deletion refuses clients, and sends no vote to a fenced node. A group has therefore stopped once
// all its other nodes are fenced and are no majority. Such a node also ignores a process that is
// not registered, because its disk may precede the deletion.
namespace vrlog::control {

// Returns the nodes of the cluster that may still use the deleted topic's name for it.
std::vector<NodeId> list_unconfirmed_nodes(const ClusterView& view, const TopicDeletion& deletion);

// Returns whether a majority of one of the deleted topic's groups may not know of the deletion.
bool may_acknowledge_appends(const ClusterView& view, const Topic& topic);

// Returns whether a coordinator may not know of the deletion. One that is cut off from the control
// group learns of it from a majority of its partition (node/assignment/deletion_survey.h).
bool may_serve_offsets(const ClusterView& view, const Topic& topic);

// Fences a new process in the topics that were deleted after known_version, the version of its
// metadata. Call it before the process is registered.
void fence_outdated_process(ClusterView& view, const NodeRegistration& process,
                            MetadataVersion known_version);

// Returns the deletion state of topic with current values of fenced_nodes and has_stopped.
TopicDeletion advance_fencing(const ClusterView& view, const Topic& topic, DeletionTimer& timer);

}  // namespace vrlog::control
