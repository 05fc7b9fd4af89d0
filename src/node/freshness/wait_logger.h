#pragma once

#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace vrlog::node {

class ReplicaSet;

// Logs which members the replicas of a shard wait for because they are not fresh.
class FreshnessWaitLogger {
 public:
  void handle_tick(NodeId local_node, const ReplicaSet& replicas, MonotonicTime now);

 private:
  std::optional<MonotonicTime> next_check_time_;
};

}  // namespace vrlog::node
