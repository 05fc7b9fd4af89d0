#include "kafka/coordinator/state.h"

namespace vrlog::kafka {

using namespace protocol;

std::string get_phase_name(GroupPhase phase) {
  return std::string(format::get_enumerator_name(phase).substr(1));
}

const Buffer* MemberRecord::find_metadata(std::string_view protocol_name) const {
  const auto match = std::ranges::find(protocols, protocol_name, &GroupProtocol::name);
  return match == protocols.end() ? nullptr : &match->metadata;
}

void CoordinatorState::apply_change(GroupChanged change) {
  StoredGroup& group = groups[change.group_id];
  group.record = std::move(change.record);
  group.idle_hours = 0;
}

void CoordinatorState::apply_change(OffsetsCommitted change) {
  StoredGroup& group = groups[change.group_id];
  for (auto& [partition, offset] : change.offsets) {
    group.offsets[partition] = std::move(offset);
    group.origins[partition] = change.origin;
  }
  group.idle_hours = 0;
}

void CoordinatorState::apply_change(const GroupDeleted& change) { groups.erase(change.group_id); }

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
