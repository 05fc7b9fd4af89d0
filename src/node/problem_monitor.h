#pragma once

#include "base/node_problem.h"
#include "control/agent.h"
#include "node/node_volumes.h"
#include "node/shard_set.h"

namespace vrlog::node {

// Polls the problems of the shards and the process, logs their changes, and reports them to the
// control group. It runs on shard 0.
class ProblemMonitor {
 public:
  // on_change follows each change of get_problems().
  ProblemMonitor(const ShardSet& all_shards, const NodeVolumes& volumes,
                 NodeEnvironment& environment, control::Agent& agent, Task on_change);

  const NodeProblems& get_problems() const { return problems_; }
  // Returns the description of a problem that can fail appends, or an empty string.
  std::string describe_append_problem() const;

 private:
  void poll_problems();
  void publish_low_space_keys(std::set<GroupId> keys);
  void publish_problems(NodeProblems problems);

  const ShardSet& shards_;
  const NodeVolumes& volumes_;
  NodeEnvironment& environment_;
  control::Agent& agent_;
  Task on_change_;
  NodeProblems problems_;
  std::set<GroupId> low_space_keys_;
  std::uint64_t refused_connection_count_ = 0;
  MonotonicTime refusal_expiry_time_;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace vrlog::node
