#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/metadata.h"

namespace vrlog::node {

// Remembers the first topic that this process has seen under each name.
class TopicNameHistory {
 public:
  void record_topics(const control::ClusterMetadata& metadata) {
    if (first_ids_.size() > metadata.topics.size() + kMaxUnusedNameCount) {
      first_ids_.clear();
      shared_names_.clear();
    }
    for (const auto& [id, topic] : metadata.topics) first_ids_.try_emplace(topic->name, id);
    for (const auto& [id, topic] : metadata.topics) {
      const auto first = first_ids_.find(std::string(control::get_original_name(topic->name)));
      if (first == first_ids_.end() || first->second == id) continue;
      TopicId& newest_id = shared_names_[first->first];
      newest_id = std::max({newest_id, first->second, id});
    }
  }

  bool has_predecessor(const control::Topic& topic) const {
    const auto found = first_ids_.find(topic.name);
    return found != first_ids_.end() && found->second != topic.id;
  }

  bool has_shared_name(const control::Topic& topic) const {
    return topic.config.has_shared_name || shared_names_.contains(topic.name);
  }

  bool has_successor(const control::Topic& topic) const {
    const auto found = shared_names_.find(topic.name);
    return topic.config.has_shared_name ||
           (found != shared_names_.end() && found->second > topic.id);
  }

 private:
  static constexpr std::size_t kMaxUnusedNameCount = 4096;

  absl::flat_hash_map<std::string, TopicId> first_ids_;
  // The names that several topics have had, including deleted ones, with the highest of their IDs.
  absl::flat_hash_map<std::string, TopicId> shared_names_;
};

}  // namespace vrlog::node
