#pragma once

#include "control/agent.h"
#include "node/problem_monitor.h"
#include "node/shard_set.h"

namespace vrlog::node {

// Each member is a reason, or empty if there is none.
struct Readiness {
  // Why this node does not store the appends of every group in which it is a member.
  std::string waiting_for;
  // Why the restart of this node is not over, so that no other node may restart. It includes
  // waiting_for.
  std::string restart_blocker;
};

class ReadinessChecker {
 public:
  ReadinessChecker(const ShardSet& shards, const ProblemMonitor& problems)
      : shards_(shards), problems_(problems) {}

  void check_readiness(control::Agent& agent, Function<void(Readiness)> on_done);
  // Call it periodically, so that the result does not depend on when clients ask.
  void poll_groups(control::Agent& agent);

 private:
  const ShardSet& shards_;
  const ProblemMonitor& problems_;
  // Every group of this process has once had a spare member. A peer that fails later is not ready
  // itself, and does not make this node unready too.
  bool has_had_spare_members_ = false;
  MonotonicTime next_poll_time_ = MonotonicTime::min();
};

}  // namespace vrlog::node
