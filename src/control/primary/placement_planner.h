#pragma once

#include "control/primary/view_worker.h"

namespace vrlog::control {

// Plans the repairs and the steps of a rebalance off the event loop, one round at a time, and
// applies the moves whose inputs have not changed meanwhile.
class PlacementPlanner {
 public:
  PlacementPlanner(io::EventLoop& loop, ClusterView& view)
      : loop_(loop), view_(view), worker_(loop, view) {}

  // Applies the plan of a finished round, or starts the next round once it is due. Call it only
  // while the view has the reports of all nodes that are up.
  void handle_tick();

 private:
  void start_round();
  void submit_plan();
  void finish_round();

  io::EventLoop& loop_;
  ClusterView& view_;
  ViewWorker worker_;
  // Set while a round is running.
  std::optional<MonotonicTime> start_time_;
  MonotonicTime next_start_time_ = MonotonicTime::min();
};

}  // namespace vrlog::control
