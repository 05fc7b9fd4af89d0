#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/metadata.h"

namespace vrlog::node {

// Remembers the first topic that this process has seen under each name.
class TopicNameHistory {
 public:
  void record_topics(const control::ClusterMetadata& metadata) {
    if (first_ids_.size() > metadata.topics.size() + kMaxUnusedNameCount) first_ids_.clear();
    for (const auto& [id, topic] : metadata.topics) first_ids_.try_emplace(topic->name, id);
  }

  bool has_predecessor(const control::Topic& topic) const {
    const auto found = first_ids_.find(topic.name);
    return found != first_ids_.end() && found->second != topic.id;
  }

 private:
  static constexpr std::size_t kMaxUnusedNameCount = 4096;

  absl::flat_hash_map<std::string, TopicId> first_ids_;
};

}  // namespace vrlog::node
