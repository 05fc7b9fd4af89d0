#include "control/leader_table.h"

#include "base/checksum.h"
#include "format/encoder.h"

namespace vrlog::control {

LeaderInfo make_leader_info(NodeId leader, const GroupReport& report) {
  return {.group = report.group,
          .leader = leader,
          .leader_epoch = report.leader_epoch,
          .in_sync_nodes = report.in_sync_nodes};
}

bool LeaderTable::merge_leader(const LeaderInfo& leader) {
  const auto [entry, is_new] = leaders_.try_emplace(leader.group, leader);
  if (!is_new) {
    if (leader.leader_epoch < entry->second.leader_epoch || leader == entry->second) return false;
    toggle_digest(entry->second);
    entry->second = leader;
  }
  toggle_digest(leader);
  return true;
}

void LeaderTable::remove_deleted_topics(const ClusterMetadata& metadata) {
  std::erase_if(leaders_, [&](const auto& entry) {
    const bool is_deleted = metadata.is_topic_deleted(entry.first.topic);
    if (is_deleted) toggle_digest(entry.second);
    return is_deleted;
  });
}

const LeaderInfo* LeaderTable::find_leader(GroupId group) const {
  const auto found = leaders_.find(group);
  return found == leaders_.end() ? nullptr : &found->second;
}

std::vector<LeaderInfo> LeaderTable::list_differences(
    const std::vector<std::uint64_t>& other_digests) const {
  std::vector<LeaderInfo> differences;
  if (other_digests == digests_) return differences;
  for (const auto& [group, leader] : leaders_) {
    const std::size_t index = get_bucket_index(group);
    if (index >= other_digests.size() || other_digests[index] != digests_[index]) {
      differences.push_back(leader);
    }
  }
  return differences;
}

std::size_t LeaderTable::get_bucket_index(GroupId group) {
  return ((group.topic.value * 97) + group.partition) % kBucketCount;
}

void LeaderTable::toggle_digest(const LeaderInfo& leader) {
  digests_[get_bucket_index(leader.group)] ^=
      compute_checksum(format::encode_value(leader, format::kSupportedVersions.max)).value;
}

}  // namespace vrlog::control
