#pragma once

#include "node/replica/replica_set.h"

namespace vrlog::node {

class ReplicaMove;

// Moves one shard's replicas, one at a time, off a volume whose available share of its space is
// below half of another's.
class VolumeBalancer {
 public:
  VolumeBalancer();
  ~VolumeBalancer();

  // sets has the shard's set of each working volume.
  void handle_tick(const std::vector<ReplicaSet*>& sets, MonotonicTime now);
  // Precedes the creation of any replica.
  void check_source();
  // Precedes ReplicaSet::abandon_replicas.
  void handle_volume_failure(const ReplicaSet& set);

 private:
  void start_move(ReplicaSet& source, ReplicaSet& target);

  std::unique_ptr<ReplicaMove> move_;
  // That of move_.
  Volume* target_volume_ = nullptr;
  MonotonicTime next_search_time_ = MonotonicTime::min();
};

}  // namespace vrlog::node
