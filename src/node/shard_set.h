#pragma once

#include "base/completion.h"
#include "node/loop_callback.h"
#include "node/shard.h"

namespace vrlog::node {

// Runs an action on the first shards of a node. Call it on shard 0, where on_done runs too. Each
// shard gets its own copy of the action.
struct ShardSet {
  io::EventLoop& loop;
  std::vector<Shard*> shards;
  // The calls of post_to_all and run_on_all.
  mutable std::uint64_t broadcast_count = 0;

  void post_to_all(const auto& action) const {
    ++broadcast_count;
    for (Shard* shard : shards) shard->post_task(action);
  }

  // Calls action(shard, on_shard_done), and on_done once every shard has called on_shard_done.
  void run_on_all(const auto& action, Task on_done) const {
    ++broadcast_count;
    const Completion completion(std::move(on_done));
    for (Shard* shard : shards) {
      shard->post_task([action, part = bind_to_loop(loop, completion.add_part())](
                           Shard& target) mutable { action(target, Task(std::move(part))); });
    }
    completion.seal_parts();
  }

  // Calls on_done with the result of query(shard) for each shard, in shard order.
  template <typename Query, typename Value = std::invoke_result_t<Query, Shard&>>
  void query_all(const Query& query,
                 std::type_identity_t<Function<void(std::vector<Value>)>> on_done) const {
    collect_from_all<Value>(
        [query](Shard& shard, Function<void(Value)> on_value) { on_value(query(shard)); },
        std::move(on_done));
  }

  // The same for a query(shard, on_value) that takes several iterations.
  template <typename Value>
  void collect_from_all(const auto& query, Function<void(std::vector<Value>)> on_done) const {
    auto values = std::make_shared<std::vector<Value>>(shards.size());
    run_on_all(
        [query, values](Shard& shard, Task on_shard_done) {
          query(shard, [values, index = shard.get_index(),
                        on_shard_done = std::move(on_shard_done)](Value value) mutable {
            (*values)[index] = std::move(value);
            on_shard_done();
          });
        },
        [values, on_done = std::move(on_done)]() mutable { on_done(std::move(*values)); });
  }
};

}  // namespace vrlog::node
