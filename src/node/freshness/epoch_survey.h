#pragma once

#include <set>

#include "base/lifetime.h"
#include "control/metadata.h"
#include "node/replica/replica_caller.h"
#include "vsr/replica.h"

namespace vrlog::node {

// A sole member that boots without proof during a move may have committed that move and forgotten
// it. This asks the nodes that the move can have made members.
class EpochSurvey {
 public:
  // Returns whether each such node has no replica of the group, or has told protocol its epoch
  // since the boot. Otherwise it sends the calls that are due.
  bool poll_nodes(ReplicaCaller& caller, const control::ClusterMetadata& metadata,
                  const vsr::Replica& protocol);

 private:
  std::set<NodeId> pending_nodes_;
  std::set<NodeId> nodes_without_replica_;
  Lifetime lifetime_;
};

}  // namespace vrlog::node
