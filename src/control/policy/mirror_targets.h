#pragma once

#include "control/policy/cluster_view.h"

namespace vrlog::control {

// Fails unless the formats of the cluster and of topic allow a mirror target.
Result<> check_mirror_format(const ClusterView& view, const TopicDefinition& topic);

// Brings topic into state. Returns what the change waits for, or an empty string once every running
// node enforces it. A demotion also waits for the replicas on nodes that are down, and for the
// delay of a shorter retention.
Result<std::string> change_mirror_state(ClusterView& view, TopicDefinition topic,
                                        MirrorState state);

// Ends the changes that wait for no node.
void finish_mirror_changes(ClusterView& view);

}  // namespace vrlog::control
