#pragma once

#include "control/agent.h"
#include "node/problem_monitor.h"
#include "node/shard_set.h"

namespace vrlog::node {

// Each member is a reason, or empty if there is none.
struct Readiness {
  // Why this node does not store the appends of every group in which it is a member.
  std::string waiting_for;
  // Why no member of this node's groups may restart now. It includes waiting_for.
  std::string restart_blocker;
};

class ReadinessChecker {
 public:
  ReadinessChecker(const ShardSet& shards, const ProblemMonitor& problems)
      : shards_(shards), problems_(problems) {}

  void check_readiness(control::Agent& agent, Function<void(Readiness)> on_done);

 private:
  const ShardSet& shards_;
  const ProblemMonitor& problems_;
};

}  // namespace vrlog::node
