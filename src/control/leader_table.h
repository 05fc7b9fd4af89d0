#pragma once

#include <absl/container/btree_set.h>

#include "control/metadata.h"
#include "control/reports.h"

namespace vrlog::control {

LeaderInfo make_leader_info(NodeId leader, const GroupReport& report);

// The latest known leader of each group. Entries are hashed into buckets, so two tables find their
// differences by exchanging one digest a bucket. Copies share their entries.
class LeaderTable {
 public:
  // Returns whether the table changed. An entry of a higher leader epoch is never replaced.
  bool merge_leader(const LeaderInfo& leader);
  void remove_deleted_topics(const ClusterMetadata& metadata);

  // The result is valid until the next change.
  const LeaderInfo* find_leader(GroupId group) const;
  std::size_t get_size() const { return size_; }
  const std::vector<std::uint64_t>& get_digests() const { return digests_; }
  // Returns the entries that a table with other_digests may lack: of a bucket that recently had its
  // digest only those that have changed since, and of another one all. It stops after the bucket
  // that reaches max_count, and updates other_digests for the buckets that it has covered.
  std::vector<LeaderInfo> list_differences(std::vector<std::uint64_t>& other_digests,
                                           std::size_t max_count = SIZE_MAX) const;

 private:
  static constexpr std::size_t kBucketCount = 256;

  struct Change {
    std::uint64_t previous_digest = 0;
    GroupId group;
  };

  struct Bucket {
    SharedMap<GroupId, LeaderInfo> leaders;
    // The latest ones, oldest first.
    std::vector<Change> changes;
  };

  static std::size_t get_bucket_index(GroupId group);
  void toggle_digest(const LeaderInfo& leader);

  std::vector<Bucket> buckets_ = std::vector<Bucket>(kBucketCount);
  std::vector<std::uint64_t> digests_ = std::vector<std::uint64_t>(kBucketCount);
  absl::btree_set<TopicId> topics_;
  std::size_t size_ = 0;
};

}  // namespace vrlog::control
