#include "kafka/coordinator/query_fence.h"

#include <ranges>

namespace vrlog::kafka {
namespace {

// Returns when the offset was stored. Only that of a transaction is stored after origin.version.
CoordinatorVersion get_store_version(const CommitOrigin& origin) {
  return std::max(origin.version, origin.connection_version);
}

}  // namespace

CoordinatorVersion QueryFence::assign_version() {
  const std::uint64_t elapsed = (clock_.get_monotonic_time() - start_time_) / kSequenceInterval;
  version_sequence_ = std::max(version_sequence_ + 1, elapsed);
  return {host_.get_leader_epoch(), version_sequence_};
}

std::vector<const OriginMap*> QueryFence::list_origin_maps(const std::string& group_id) const {
  std::vector<const OriginMap*> maps;
  if (groups_.contains(group_id)) maps.push_back(&groups_.at(group_id).origins);
  if (const GroupContent* stored = state_.find_group(group_id)) maps.push_back(&stored->origins);
  return maps;
}

bool QueryFence::has_origin(const std::string& group_id, const auto& partitions,
                            auto predicate) const {
  const std::vector<const OriginMap*> maps = list_origin_maps(group_id);
  return std::ranges::any_of(partitions, [&](GroupId partition) {
    const auto map =
        std::ranges::find_if(maps, [&](const auto* entry) { return entry->contains(partition); });
    return predicate(map == maps.end() ? CommitOrigin{deletion_version_} : (*map)->at(partition));
  });
}

// Without a member ID, a join replaces and a leave removes whichever member has the instance ID.
CoordinatorVersion QueryFence::get_static_member_version(const std::string& group_id,
                                                         const auto& member) const {
  const auto group = groups_.find(group_id);
  if (!member.member_id.empty() || !member.instance_id) return {};
  if (group == groups_.end()) {
    // A new primary has not activated every group yet.
    const GroupContent* stored = state_.find_group(group_id);
    const bool has_members = stored != nullptr && !stored->record.members.empty();
    return has_members ? start_version_ : CoordinatorVersion{};
  }
  return std::max(start_version_, group->second.get_join_version(*member.instance_id));
}

bool QueryFence::would_undo_change(const CommitQuery& query,
                                   CoordinatorVersion known_version) const {
  return has_origin(
      query.group_id, std::views::keys(query.offsets),
      [&](const CommitOrigin& origin) { return get_store_version(origin) > known_version; });
}

bool QueryFence::would_undo_change(const DeleteQuery& query,
                                   CoordinatorVersion known_version) const {
  for (const OriginMap* origins : list_origin_maps(query.group_id)) {
    for (const auto& [partition, origin] : *origins) {
      if (get_store_version(origin) > known_version) return true;
    }
  }
  return false;
}

bool QueryFence::would_undo_change(const DeleteOffsetsQuery& query,
                                   CoordinatorVersion known_version) const {
  return std::ranges::any_of(std::views::values(query.partitions), [&](const auto& partitions) {
    return has_origin(query.group_id, partitions, [&](const CommitOrigin& origin) {
      return get_store_version(origin) > known_version;
    });
  });
}

bool QueryFence::would_undo_change(const JoinQuery& query, CoordinatorVersion known_version) const {
  return get_static_member_version(query.group_id, query) > known_version;
}

bool QueryFence::would_undo_change(const protocol::LeaveGroupRequest& request,
                                   CoordinatorVersion known_version) const {
  return std::ranges::any_of(request.members, [&](const protocol::LeavingMember& member) {
    return get_static_member_version(request.group_id, member) > known_version;
  });
}

bool QueryFence::has_later_change(const std::string& group_id, GroupId partition,
                                  CoordinatorVersion version) const {
  return std::ranges::any_of(list_origin_maps(group_id), [&](const OriginMap* origins) {
    const auto origin = origins->find(partition);
    return origin != origins->end() && origin->second.version > version;
  });
}

bool QueryFence::is_superseded(const CommitQuery& query) const {
  if (query.member_id.empty()) return false;
  return has_origin(query.group_id, std::views::keys(query.offsets),
                    [&](const CommitOrigin& origin) {
                      return origin.member_checksum == query.origin.member_checksum &&
                             origin.connection_version > query.origin.connection_version;
                    });
}

bool QueryFence::has_concurrent_commit(const CommitQuery& query,
                                       CoordinatorVersion arrival_version) const {
  if (query.member_id.empty()) return false;
  return has_origin(query.group_id, std::views::keys(query.offsets),
                    [&](const CommitOrigin& origin) {
                      return origin.member_checksum == query.origin.member_checksum &&
                             origin.connection_version != query.origin.connection_version &&
                             origin.version > arrival_version;
                    });
}

}  // namespace vrlog::kafka
