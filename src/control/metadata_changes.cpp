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

bool has_changed_topic(const ClusterMetadata& previous, const ClusterMetadata& current) {
  bool has_changed = false;
  current.topics.for_each_difference(
      previous.topics, [&](TopicId /*id*/, const auto* old_topic, const auto* topic) {
        has_changed = has_changed || old_topic == nullptr || topic == nullptr ||
                      encode_definition(**old_topic) != encode_definition(**topic);
      });
  return has_changed;
}

void for_each_changed_group(const ClusterMetadata* previous, const ClusterMetadata& current,
                            absl::FunctionRef<void(GroupId, const Assignment*)> callback) {
  static const ClusterMetadata kNoMetadata;
  static const Topic kNoTopic;
  std::vector<const Topic*> removed_topics;
  current.topics.for_each_difference(
      (previous != nullptr ? *previous : kNoMetadata).topics,
      [&](TopicId id, const auto* old_topic, const auto* new_topic) {
        if (new_topic == nullptr) return removed_topics.push_back(old_topic->get());
        const Topic& topic = **new_topic;
        const bool is_comparable =
            old_topic != nullptr && encode_definition(**old_topic) == encode_definition(topic);
        topic.partitions.for_each_difference(
            (is_comparable ? **old_topic : kNoTopic).partitions, [&](std::size_t index) {
              callback({id, static_cast<std::uint32_t>(index)}, topic.partitions[index].get());
            });
      });
  for (const Topic* topic : removed_topics) {
    for (std::uint32_t index = 0; index < topic->partitions.size(); ++index)
      callback({.topic = topic->id, .partition = index}, nullptr);
  }
}

}  // namespace vrlog::control
