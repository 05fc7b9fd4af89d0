#pragma once

#include <functional>
#include <list>

#include "node/shard_set.h"

namespace vrlog::node {

// Polls the shards of a node until a condition holds on all of them.
class ConditionWaiter {
 public:
  // Reports what the shard still waits for, or an empty string.
  using Condition = std::function<void(Shard&, Function<void(std::string)>)>;

  explicit ConditionWaiter(const ShardSet& shards) : shards_(shards) {}

  // Reports kTimeout with the text of a shard on which the condition does not hold.
  void wait_until(Condition condition, Duration timeout, Function<void(Result<>)> on_done);

 private:
  struct Wait {
    Condition condition;
    MonotonicTime start_time;
    MonotonicTime deadline;
    Function<void(Result<>)> on_done;
    std::unique_ptr<io::Timer> timer;
  };

  void poll_shards(std::list<Wait>::iterator wait);

  const ShardSet& shards_;
  std::list<Wait> waits_;
};

}  // namespace vrlog::node
