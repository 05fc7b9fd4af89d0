#pragma once

#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace vrlog::node {

class ShardReplicas;

// Logs which members the replicas of a shard wait for because they are not fresh.
class FreshnessWaitLogger {
 public:
  void handle_tick(NodeId local_node, const ShardReplicas& replicas, MonotonicTime now);

 private:
  std::optional<MonotonicTime> next_check_time_;
};

}  // namespace vrlog::node
