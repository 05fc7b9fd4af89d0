#pragma once

#include "replica/lifecycle/replica_set.h"

namespace vrlog::node {

class ReplicaMove;

// Moves one shard's replicas, one at a time, off a volume whose available share of its space is
// below half of another's.
class VolumeBalancer {
 public:
  VolumeBalancer();
  ~VolumeBalancer();

  // sets has the shard's set of each working volume.
  void handle_tick(const std::vector<replica::ReplicaSet*>& sets, MonotonicTime now);
  // Precedes the creation of any replica.
  void check_source();
  // Precedes ReplicaSet::abandon_replicas.
  void handle_volume_failure(const replica::ReplicaSet& set);
  bool is_moving_replica() const { return move_ != nullptr; }

 private:
  void start_move(replica::ReplicaSet& source, replica::ReplicaSet& target);
  // Returns the size of the group's segment files at the last call, and measures it again.
  std::uint64_t poll_file_size(replica::ReplicaSet& set, GroupId group);

  std::unique_ptr<ReplicaMove> move_;
  // That of move_.
  replica::Volume* target_volume_ = nullptr;
  // The results that poll_file_size has not returned yet.
  std::shared_ptr<std::map<GroupId, std::uint64_t>> file_sizes_ =
      std::make_shared<std::map<GroupId, std::uint64_t>>();
  MonotonicTime next_search_time_ = MonotonicTime::min();
};

}  // namespace vrlog::node
