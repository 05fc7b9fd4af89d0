#include "control/metadata_changes.h"

#include "format/encoder.h"

namespace vrlog::control {
namespace {

Buffer encode_definition(const TopicDefinition& topic) {
  return format::encode_value(topic, format::kSupportedVersions.max);
}

}  // namespace

bool affects_all_groups(const ClusterMetadata& previous, const ClusterMetadata& current) {
  // A node that lost its copy of the metadata has replicas of topics that neither version holds.
  const auto new_topic_count =
      std::distance(current.topics.lower_bound(previous.next_topic_id), current.topics.end());
  return previous.formats.floor != current.formats.floor || previous.lineage != current.lineage ||
         std::cmp_not_equal(current.next_topic_id.value - previous.next_topic_id.value,
                            new_topic_count);
}

void for_each_changed_group(const ClusterMetadata* previous, const ClusterMetadata& current,
                            absl::FunctionRef<void(GroupId, const Assignment*)> callback) {
  for (const auto& [id, topic] : current.topics) {
    const Topic* old_topic = previous != nullptr ? previous->find_topic(id) : nullptr;
    if (old_topic == topic.get()) continue;
    const bool is_comparable =
        old_topic != nullptr && encode_definition(*old_topic) == encode_definition(*topic);
    for (std::uint32_t index = 0; index < topic->partitions.size(); ++index) {
      if (!is_comparable || index >= old_topic->partitions.size() ||
          old_topic->partitions[index] != topic->partitions[index]) {
        callback({.topic = id, .partition = index}, topic->partitions[index].get());
      }
    }
  }
  if (previous == nullptr) return;
  for (const auto& [id, topic] : previous->topics) {
    if (current.topics.contains(id)) continue;
    for (std::uint32_t index = 0; index < topic->partitions.size(); ++index)
      callback({.topic = id, .partition = index}, nullptr);
  }
}

}  // namespace vrlog::control
