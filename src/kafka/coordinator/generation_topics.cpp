#include "kafka/coordinator/generation_topics.h"

#include <algorithm>
#include <ranges>

namespace vrlog::kafka {

void GenerationTopics::record_generation(const GroupRecord& record, TopicDirectory& directory) {
  if (std::exchange(generation_, record.generation) == record.generation) return;
  topic_names_.clear();
  reset_partitions_.clear();
  if (record.protocol_type != "consumer") return;
  for (const std::string& name :
       record.list_subscribed_topics().value_or(std::set<std::string>{})) {
    const std::optional<TopicId> topic = directory.find_topic_id(name);
    if (topic && directory.get_topic_status(*topic) == TopicStatus::kLive)
      topic_names_.emplace(*topic, name);
  }
}

std::vector<GroupId> GenerationTopics::list_ambiguous_partitions(std::int32_t generation,
                                                                 const OffsetMap& offsets,
                                                                 TopicDirectory& directory) const {
  std::vector<GroupId> partitions;
  if (generation != generation_) return partitions;
  for (const auto& [partition, committed] : offsets) {
    // No record has epoch 0.
    if (committed.leader_epoch <= 0 && !topic_names_.contains(partition.topic) &&
        !reset_partitions_.contains(partition))
      partitions.push_back(partition);
  }
  // This node may not know the name of the new topic yet, but it knows of the deletion.
  const auto is_live = [&](TopicId topic) {
    return directory.get_topic_status(topic) == TopicStatus::kLive;
  };
  if (!partitions.empty() && std::ranges::all_of(std::views::keys(topic_names_), is_live))
    partitions.clear();
  return partitions;
}

bool GenerationTopics::detect_position_reset(GroupId partition, std::int64_t offset,
                                             const OffsetMap& latest_offsets,
                                             TopicDirectory& directory) {
  const bool has_reset = std::ranges::any_of(topic_names_, [&](const auto& entry) {
    const auto old_commit = latest_offsets.find({entry.first, partition.partition});
    return old_commit != latest_offsets.end() && offset < old_commit->second.offset &&
           directory.find_topic_id(entry.second) == partition.topic;
  });
  if (has_reset) reset_partitions_.insert(partition);
  return has_reset;
}

}  // namespace vrlog::kafka
