#include "kafka/coordinator/generation_topics.h"

#include <algorithm>

namespace vrlog::kafka {

void GenerationTopics::record_generation(const GroupRecord& record, TopicDirectory& directory) {
  if (std::exchange(generation_, record.generation) == record.generation) return;
  topics_.clear();
  if (record.protocol_type != "consumer") return;
  for (const std::string& name :
       record.list_subscribed_topics().value_or(std::set<std::string>{})) {
    const std::optional<TopicId> topic = directory.find_topic_id(name);
    if (topic && directory.get_topic_status(*topic) == TopicStatus::kLive) topics_.insert(*topic);
  }
}

std::vector<GroupId> GenerationTopics::list_ambiguous_partitions(std::int32_t generation,
                                                                 const OffsetMap& offsets,
                                                                 TopicDirectory& directory) const {
  std::vector<GroupId> partitions;
  if (generation != generation_) return partitions;
  for (const auto& [partition, committed] : offsets) {
    // No record has epoch 0.
    if (committed.leader_epoch <= 0 && !topics_.contains(partition.topic))
      partitions.push_back(partition);
  }
  // This node may not know the name of the new topic yet, but it knows of the deletion.
  const auto is_live = [&](TopicId topic) {
    return directory.get_topic_status(topic) == TopicStatus::kLive;
  };
  if (!partitions.empty() && std::ranges::all_of(topics_, is_live)) partitions.clear();
  return partitions;
}

}  // namespace vrlog::kafka
