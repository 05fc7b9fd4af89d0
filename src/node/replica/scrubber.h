#pragma once

#include "base/lifetime.h"
#include "node/replica/replica_set.h"

namespace vrlog::node {

// Reads one shard's stored records at a limited rate, so that damage is found and repaired while
// other copies still exist.
class Scrubber {
 public:
  Scrubber(ReplicaContext& context, ReplicaSet& replicas, std::uint64_t bytes_per_second);

 private:
  void scrub_chunk();

  ReplicaContext& context_;
  ReplicaSet& replicas_;
  std::uint64_t bytes_per_second_;
  // The groups that the current pass has not finished. It works on the last one.
  std::vector<GroupId> remaining_groups_;
  bool is_group_finished_ = false;
  std::size_t chunk_size_ = 0;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace vrlog::node
