#pragma once

#include <nlohmann/json_fwd.hpp>

#include <list>

#include "control/agent.h"
#include "node/cluster_view.h"
#include "replica/transfer/replica_caller.h"

namespace vrlog::node {

// Compares the stored records and the applied state of all members of every group. A member that
// cannot be compared counts as a difference.
class ClusterVerifier {
 public:
  ClusterVerifier(io::EventLoop& loop, replica::ReplicaCaller& caller, const ClusterView& view);
  ~ClusterVerifier();

  // Reports the response of `cluster.verify`. Only the control primary, which agent asks, knows of
  // a replica that has stopped at a fork and is no longer a member.
  void verify_cluster(control::Agent& agent, Function<void(Result<nlohmann::json>)> on_done);

 private:
  class GroupComparison;
  struct Run;

  void compare_next_group(const std::shared_ptr<Run>& run, Task on_last);

  io::EventLoop& loop_;
  replica::ReplicaCaller& caller_;
  const ClusterView& view_;
  std::list<GroupComparison> comparisons_;
};

}  // namespace vrlog::node
