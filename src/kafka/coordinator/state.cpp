#include "kafka/coordinator/state.h"

#include "format/encoder.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

std::size_t measure_value(const auto& value) {
  return format::get_encoded_size(value, format::kSupportedVersions.max);
}

StoredGroup& find_or_add_group(CoordinatorState& state, const std::string& group_id) {
  const auto [entry, is_new] = state.groups.try_emplace(group_id);
  if (is_new) state.content_size += measure_value(entry->second);
  return entry->second;
}

}  // namespace

std::string get_phase_name(GroupPhase phase) {
  return std::string(format::get_enumerator_name(phase).substr(1));
}

const Buffer* MemberRecord::find_metadata(std::string_view protocol_name) const {
  const auto match = std::ranges::find(protocols, protocol_name, &GroupProtocol::name);
  return match == protocols.end() ? nullptr : &match->metadata;
}

void CoordinatorState::measure_content() {
  content_size = 0;
  for (const auto& [group_id, group] : groups) content_size += measure_value(group);
}

void CoordinatorState::apply_change(GroupChanged change) {
  StoredGroup& group = find_or_add_group(*this, change.group_id);
  content_size += measure_value(change.record) - measure_value(group.record);
  group.record = std::move(change.record);
  group.idle_hours = 0;
}

void CoordinatorState::apply_change(OffsetsCommitted change) {
  StoredGroup& group = find_or_add_group(*this, change.group_id);
  for (auto& [partition, offset] : change.offsets) {
    const auto [stored, is_new] = group.offsets.try_emplace(partition);
    content_size += is_new ? (2 * measure_value(partition)) + measure_value(offset) +
                                 measure_value(change.origin)
                           : offset.metadata.size() - stored->second.metadata.size();
    stored->second = std::move(offset);
    group.origins[partition] = change.origin;
  }
  group.idle_hours = 0;
}

void CoordinatorState::apply_change(const GroupDeleted& change) {
  if (const auto node = groups.extract(change.group_id))
    content_size -= measure_value(node.mapped());
}

void CoordinatorState::apply_change(HourElapsed change) {
  const auto is_deleted = [&](const auto& entry) {
    return std::ranges::binary_search(change.deleted_topics, entry.first.topic);
  };
  for (auto& [group_id, group] : groups) {
    group.idle_hours += group.record.members.empty();
    std::erase_if(group.offsets, is_deleted);
    std::erase_if(group.origins, is_deleted);
  }
  std::erase_if(groups, [&](const auto& entry) {
    const StoredGroup& group = entry.second;
    return group.idle_hours > (group.offsets.empty() ? 1 : change.retention_hours);
  });
  measure_content();
}

bool CoordinatorState::adds_content(const OffsetsCommitted& commit) const {
  const auto group = groups.find(commit.group_id);
  return group == groups.end() || std::ranges::any_of(commit.offsets, [&](const auto& entry) {
           const auto stored = group->second.offsets.find(entry.first);
           return stored == group->second.offsets.end() ||
                  entry.second.metadata.size() > stored->second.metadata.size();
         });
}

DescribedGroup CoordinatorState::describe_group(const std::string& group_id) const {
  const auto group = groups.find(group_id);
  if (group == groups.end()) return {.group_id = group_id, .state = "Dead"};
  const GroupRecord& record = group->second.record;
  const bool is_stable = record.phase == GroupPhase::kStable;
  DescribedGroup result{.group_id = group_id,
                        .state = get_phase_name(record.phase),
                        .protocol_type = record.protocol_type,
                        .protocol_name = is_stable ? record.protocol_name : ""};
  for (const auto& [member_id, member] : record.members) {
    result.members.push_back({member_id, member.instance_id, member.client_id, member.client_host});
    const Buffer* metadata = member.find_metadata(record.protocol_name);
    if (!is_stable || metadata == nullptr) continue;
    result.members.back().metadata = *metadata;
    result.members.back().assignment = member.assignment;
  }
  return result;
}

std::vector<ListedGroup> CoordinatorState::list_groups() const {
  std::vector<ListedGroup> result;
  result.reserve(groups.size());
  for (const auto& [group_id, group] : groups) {
    result.push_back({group_id, group.record.protocol_type, get_phase_name(group.record.phase)});
  }
  return result;
}

}  // namespace vrlog::kafka
