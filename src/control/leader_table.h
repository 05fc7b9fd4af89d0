#pragma once

#include "control/metadata.h"
#include "control/reports.h"

namespace vrlog::control {

LeaderInfo make_leader_info(NodeId leader, const GroupReport& report);

// The latest known leader of each group. Entries are hashed into buckets, so two tables find their
// differences by exchanging one digest a bucket.
class LeaderTable {
 public:
  // Returns whether the table changed. An entry of a higher leader epoch is never replaced.
  bool merge_leader(const LeaderInfo& leader);
  void remove_deleted_topics(const ClusterMetadata& metadata);

  const LeaderInfo* find_leader(GroupId group) const;
  const std::vector<std::uint64_t>& get_digests() const { return digests_; }
  // Returns all entries of the buckets whose digest is not the one in other_digests.
  std::vector<LeaderInfo> list_differences(const std::vector<std::uint64_t>& other_digests) const;

 private:
  static constexpr std::size_t kBucketCount = 256;

  static std::size_t get_bucket_index(GroupId group);
  void toggle_digest(const LeaderInfo& leader);

  std::map<GroupId, LeaderInfo> leaders_;
  std::vector<std::uint64_t> digests_ = std::vector<std::uint64_t>(kBucketCount);
};

}  // namespace vrlog::control
