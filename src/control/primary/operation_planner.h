#pragma once

#include <deque>

#include "control/messages.h"
#include "control/primary/view_worker.h"

namespace vrlog::control {

// Computes the plans of get_deferred_plan off the event loop. It takes one operation at a time, so
// that each plan sees the changes of the previous ones.
class OperationPlanner {
 public:
  struct Operation {
    NodeId caller;
    AdminRequest request;
    Function<void(ReplyBody)> on_reply;
  };

  // run_operation ends by answering its argument, or by passing it to enqueue_operation.
  OperationPlanner(io::EventLoop& loop, ClusterView& view, Function<void(Operation)> run_operation)
      : view_(view), worker_(loop, view), run_operation_(std::move(run_operation)) {}
  // Fails the operations that wait.
  ~OperationPlanner();

  // Takes ClusterView::requested_plan, which operation has just set.
  void enqueue_operation(Operation operation);

 private:
  void run_next_operations();

  ClusterView& view_;
  ViewWorker worker_;
  Function<void(Operation)> run_operation_;
  std::optional<Operation> planned_operation_;
  std::deque<Operation> waiting_operations_;
};

}  // namespace vrlog::control
