#include "kafka/coordinator/offset_deletion.h"

#include "base/log.h"
#include "format/encoder.h"

namespace vrlog::kafka {
namespace {

// The size keeps the prefix of one group from matching the copies of another.
std::string make_archive_prefix(std::string_view group_id) {
  return fmt::format("{0}{0}#{1}:{2}:", kDeletedCopyPrefix, group_id.size(), group_id);
}

}  // namespace

OffsetDeletion plan_offset_deletion(const DeleteOffsetsQuery& query, const GroupRecord& record,
                                    const std::optional<OffsetMap>& offsets,
                                    const std::set<GroupId>& pending_partitions) {
  if (!offsets) return {{.error = protocol::kGroupIdNotFound}};
  if (!record.members.empty() && record.protocol_type != "consumer")
    return {{.error = protocol::kNonEmptyGroup}};
  const auto subscribed_topics = record.list_subscribed_topics();
  OffsetDeletion deletion;
  for (const auto& [topic, partitions] : query.partitions) {
    const bool is_pending = std::ranges::any_of(
        partitions, [&](GroupId partition) { return pending_partitions.contains(partition); });
    if (is_pending || !subscribed_topics || subscribed_topics->contains(topic)) {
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

bool would_replace_offset(const OffsetMap& copy, const OffsetMap& offsets) {
  return std::ranges::any_of(offsets, [&](const auto& entry) {
    const auto kept = copy.find(entry.first);
    return kept != copy.end() && (kept->second.offset != entry.second.offset ||
                                  kept->second.metadata != entry.second.metadata);
  });
}

// The IDs of a group's copies sort from the newest to the oldest.
std::string make_archived_copy_id(const std::string& group_id, CoordinatorVersion version) {
  return fmt::format("{}{:08x}{:016x}", make_archive_prefix(group_id),
                     ~static_cast<std::uint32_t>(version.leader_epoch.value), ~version.sequence);
}

std::string resolve_copy_id(const CoordinatorState& state, const std::string& group_id) {
  if (!is_deleted_copy(group_id)) return group_id;
  const CopyName name = parse_copy_id(group_id);
  const std::string prefix = make_archive_prefix(name.group_id);
  std::string stored_id = group_id;
  std::uint32_t generation = 0;
  state.visit_groups(prefix, name.generation, [&](const std::string& id, const GroupContent&) {
    if (++generation == name.generation && id.starts_with(prefix)) stored_id = id;
  });
  return stored_id;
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
