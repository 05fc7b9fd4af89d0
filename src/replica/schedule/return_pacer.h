#pragma once

#include <map>

#include "base/ids.h"
#include "replica/schedule/pacer.h"

namespace vrlog::replica {

// Paces a shard's handovers to preferred primaries, so that a target gets its groups from all its
// peers within two steps. See journal/design/dense-rolls.md.
class ReturnPacer {
 public:
  // Returns when a handover may start. The shard has replica_count replicas, and the cluster has
  // node_count nodes.
  MonotonicTime reserve_time(MonotonicTime now, NodeId target, std::size_t replica_count,
                             std::size_t node_count);

 private:
  Pacer shard_pacer_;
  std::map<NodeId, Pacer> target_pacers_;
};

}  // namespace vrlog::replica
