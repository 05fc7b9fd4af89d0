#pragma once

#include "environment/world.h"
#include "node/clients/loop_pool.h"

namespace vrlog::simulation {

// Reports random loads in busy and idle periods, so that a node adds frontends and moves its
// clients in both directions.
class SimulatedLoopPool final : public node::LoopPool {
 public:
  // The node boots with the first initial_count of loops.
  SimulatedLoopPool(environment::Scheduler& scheduler, std::vector<io::EventLoop*> loops,
                    std::size_t initial_count)
      : scheduler_(scheduler), loops_(std::move(loops)), loads_(initial_count) {}

  std::vector<io::EventLoop*> list_started_loops() const {
    return {loops_.begin(), loops_.begin() + std::ssize(loads_)};
  }

  std::size_t get_core_count() override { return loops_.size(); }

  Result<> add_loop(absl::FunctionRef<void(io::EventLoop&)> initialize) override {
    initialize(*loops_.at(loads_.size()));
    loads_.emplace_back();
    return {};
  }

  io::LoopLoad get_load(std::size_t loop_index) override {
    const bool is_busy_period = scheduler_.get_elapsed_time() / 3s % 2 == 0;
    if (is_busy_period)
      loads_.at(loop_index).busy_time += scheduler_.get_random().generate_duration(0ms, 300ms);
    return loads_.at(loop_index);
  }

 private:
  environment::Scheduler& scheduler_;
  std::vector<io::EventLoop*> loops_;
  std::vector<io::LoopLoad> loads_;
};

}  // namespace vrlog::simulation
