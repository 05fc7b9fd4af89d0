#include "control/leader_table.h"

#include "base/checksum.h"
#include "format/encoder.h"

namespace vrlog::control {
namespace {

// A longer history saves little against the whole bucket.
constexpr std::size_t kMaxChangeCount = 32;

}  // namespace

LeaderInfo make_leader_info(NodeId leader, const GroupReport& report) {
  return {.group = report.group,
          .leader = leader,
          .leader_epoch = report.leader_epoch,
          .in_sync_nodes = report.in_sync_nodes};
}

bool LeaderTable::merge_leader(const LeaderInfo& leader) {
  const LeaderInfo* known = find_leader(leader.group);
  if (known != nullptr && (leader.leader_epoch < known->leader_epoch || leader == *known))
    return false;
  const std::size_t index = get_bucket_index(leader.group);
  Bucket& bucket = buckets_[index];
  if (bucket.changes.size() >= std::min(kMaxChangeCount, bucket.leaders.size() + 1))
    bucket.changes.erase(bucket.changes.begin());
  bucket.changes.push_back({digests_[index], leader.group});
  if (known != nullptr) {
    toggle_digest(*known);
  } else {
    ++size_;
  }
  toggle_digest(leader);
  bucket.leaders.set_value(leader.group, leader);
  topics_.insert(leader.group.topic);
  return true;
}

void LeaderTable::remove_deleted_topics(const ClusterMetadata& metadata) {
  absl::erase_if(topics_, [&](TopicId topic) {
    if (!metadata.is_topic_deleted(topic)) return false;
    for (Bucket& bucket : buckets_) {
      for (auto entry = bucket.leaders.lower_bound(GroupId{topic, 0});
           entry != bucket.leaders.end() && entry->first.topic == topic;
           entry = bucket.leaders.lower_bound(GroupId{topic, 0})) {
        toggle_digest(entry->second);
        bucket.leaders.erase(GroupId{entry->first});
        bucket.changes.clear();
        --size_;
      }
    }
    return true;
  });
}

const LeaderInfo* LeaderTable::find_leader(GroupId group) const {
  const auto& leaders = buckets_[get_bucket_index(group)].leaders;
  const auto found = leaders.find(group);
  return found == leaders.end() ? nullptr : &found->second;
}

std::vector<LeaderInfo> LeaderTable::list_differences(std::vector<std::uint64_t>& other_digests,
                                                      std::size_t max_count) const {
  other_digests.resize(kBucketCount);
  std::vector<LeaderInfo> differences;
  for (std::size_t index = 0; index < kBucketCount && differences.size() < max_count; ++index) {
    const std::uint64_t digest = std::exchange(other_digests[index], digests_[index]);
    if (digest == digests_[index]) continue;
    const Bucket& bucket = buckets_[index];
    auto change = std::ranges::find(bucket.changes, digest, &Change::previous_digest);
    if (change == bucket.changes.end()) {
      for (const auto& [group, leader] : bucket.leaders) differences.push_back(leader);
    }
    std::set<GroupId> groups;
    for (; change != bucket.changes.end(); ++change) groups.insert(change->group);
    for (const GroupId group : groups) differences.push_back(bucket.leaders.at(group));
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
