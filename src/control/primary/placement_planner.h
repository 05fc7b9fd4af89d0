#pragma once

#include "control/primary/view_worker.h"

namespace vrlog::control {

// Plans the repairs and the steps of a rebalance off the event loop, one round at a time, and
// applies the moves whose inputs have not changed meanwhile. It also runs the checks of automatic
// balancing.
class PlacementPlanner {
 public:
  // A plan is applied only if can_change_view returns true, and on_view_changed follows it.
  PlacementPlanner(io::EventLoop& loop, ClusterView& view, Function<bool()> can_change_view,
                   Function<void()> on_view_changed)
      : loop_(loop),
        view_(view),
        can_change_view_(std::move(can_change_view)),
        on_view_changed_(std::move(on_view_changed)) {}

  // Starts the next round once it is due.
  void handle_tick();

 private:
  void submit_plan();
  void submit_balance_check();
  void finish_round(Duration min_delay);

  io::EventLoop& loop_;
  ClusterView& view_;
  Function<bool()> can_change_view_;
  Function<void()> on_view_changed_;
  ViewWorker worker_{loop_, view_};
  // A check of a large cluster must not delay a repair.
  ViewWorker balance_worker_{loop_, view_};
  bool is_checking_balance_ = false;
  // Set while a round is running.
  std::optional<MonotonicTime> start_time_;
  MonotonicTime next_start_time_ = MonotonicTime::min();
};

}  // namespace vrlog::control
