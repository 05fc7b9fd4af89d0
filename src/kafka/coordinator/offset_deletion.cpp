#include "kafka/coordinator/offset_deletion.h"

#include "base/log.h"
#include "format/encoder.h"

namespace vrlog::kafka {

OffsetDeletion plan_offset_deletion(const DeleteOffsetsQuery& query, const GroupRecord& record,
                                    const std::optional<OffsetMap>& offsets) {
  if (!offsets) return {{.error = protocol::kGroupIdNotFound}};
  if (!record.members.empty() && record.protocol_type != "consumer")
    return {{.error = protocol::kNonEmptyGroup}};
  const auto subscribed_topics = record.list_subscribed_topics();
  OffsetDeletion deletion;
  for (const auto& [topic, partitions] : query.partitions) {
    if (!subscribed_topics || subscribed_topics->contains(topic)) {
      deletion.response.subscribed_topics.push_back(topic);
      continue;
    }
    for (const GroupId partition : partitions) {
      const auto offset = offsets->find(partition);
      if (offset != offsets->end()) deletion.offsets.insert(*offset);
    }
  }
  return deletion;
}

std::vector<OffsetMap> split_offsets(const OffsetMap& offsets, std::size_t max_size) {
  std::vector<OffsetMap> parts;
  std::size_t size = max_size;
  for (const auto& offset : offsets) {
    if (size >= max_size) {
      parts.emplace_back();
      size = 0;
    }
    parts.back().insert(offset);
    size += format::get_encoded_size(offset, OffsetsDeleted::kFirstVersion);
  }
  return parts;
}

void log_deleted_offsets(const std::string& group_id, const OffsetMap& offsets) {
  std::map<TopicId, std::string> lists;
  for (const auto& [group, committed] : offsets)
    lists[group.topic] += fmt::format(",{}:{}", group.partition, committed.offset);
  for (const auto& [topic, list] : lists) {
    log_info("event=group_offsets_deleted group_id={:?} topic_id={} offsets={}", group_id, topic,
             list.substr(1));
  }
}

}  // namespace vrlog::kafka
