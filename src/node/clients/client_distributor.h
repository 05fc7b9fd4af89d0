#pragma once

#include <atomic>
#include <deque>

#include "node/clients/client_balancer.h"
#include "node/clients/loop_pool.h"
#include "node/shard_set.h"

namespace vrlog::node {

// Samples the load of a node's event loops, and carries out the decisions of a ClientBalancer. It
// runs on shard 0.
class ClientDistributor {
 public:
  // add_frontend must append a frontend on the given loop to all_shards. Shard 0 has then run every
  // action that was posted to that set.
  ClientDistributor(const NodeOptions& options, const ShardSet& all_shards, LoopPool* loops,
                    Function<void(io::EventLoop&)> add_frontend);

  // Runs adopt on the shard or frontend that will serve a new connection.
  void assign_client(Function<void(Shard&)> adopt);
  // Adds no further frontend. on_stopped runs once every moved connection is posted to its target.
  void stop_moving(Task on_stopped);
  // Of all loops. It is empty without a LoopPool.
  LatencyHistogram sum_iteration_durations() const;

 private:
  struct LoopState {
    io::LoopLoad load;
    // Only that loop changes it.
    std::atomic<bool> may_have_connections = false;
  };

  // Thread-safe.
  static void post_adoption(Shard& target, LoopState& state, Function<void(Shard&)> adopt);
  void sample_loads();
  void refresh_core_count();
  void add_frontend_if_needed();
  void start_move(const ClientBalancer::Move& move);

  const NodeOptions& options_;
  const ShardSet& shards_;
  LoopPool* loops_;
  Function<void(io::EventLoop&)> add_frontend_;
  ClientBalancer balancer_;
  std::deque<LoopState> states_;
  MonotonicTime sample_time_ = shards_.loop.get_monotonic_time();
  std::size_t core_count_ = 0;
  MonotonicTime core_count_expiry_ = MonotonicTime::min();
  // Null once it is stopped.
  std::unique_ptr<io::Timer> timer_ = shards_.loop.create_timer([this] { sample_loads(); });
};

}  // namespace vrlog::node
