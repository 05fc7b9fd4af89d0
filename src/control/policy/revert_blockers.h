#pragma once

#include "control/policy/cluster_view.h"

namespace vrlog::control {

// No topic means the whole cluster.
inline bool is_selected(const std::set<TopicId>& topics, TopicId topic) {
  return topics.empty() || topics.contains(topic);
}

// Names each thing that blocks a revert of topics to version, and how to remove it. A topic has at
// most one entry for its settings, and one for its partitions.
std::vector<std::string> list_revert_blockers(const ClusterView& view, FormatVersion version,
                                              const std::set<TopicId>& topics = {});

}  // namespace vrlog::control
