#include "control/primary/operation_planner.h"

#include "base/probe.h"

namespace vrlog::control {
namespace {

// Returns whether a plan that was made on copy can name the wrong nodes, disks or partitions.
bool is_plan_outdated(const ClusterView& copy, const ClusterView& view) {
  const ClusterMetadata& old_metadata = copy.get_metadata();
  const ClusterMetadata& metadata = view.get_metadata();
  bool is_outdated = old_metadata.get_new_topic_id() != metadata.get_new_topic_id() ||
                     old_metadata.formats.change_version != metadata.formats.change_version ||
                     copy.get_down_nodes() != view.get_down_nodes();
  metadata.nodes.for_each_difference(
      old_metadata.nodes, [&](NodeId /*node*/, const auto* old_node, const auto* node) {
        const auto get_inputs = [](const NodeInfo& info) {
          return std::tie(info.disk_id, info.rack, info.state, info.is_draining);
        };
        is_outdated |=
            old_node == nullptr || node == nullptr || get_inputs(**old_node) != get_inputs(**node);
      });
  metadata.topics.for_each_difference(
      old_metadata.topics, [&](TopicId /*topic*/, const auto* old_topic, const auto* topic) {
        const auto get_inputs = [](const Topic& source) {
          return std::tuple(source.name, source.partitions.size(), source.replica_count);
        };
        is_outdated |= old_topic == nullptr || topic == nullptr ||
                       get_inputs(**old_topic) != get_inputs(**topic);
      });
  return is_outdated;
}

}  // namespace

OperationPlanner::~OperationPlanner() {
  if (planned_operation_) waiting_operations_.push_front(*std::move(planned_operation_));
  for (Operation& operation : waiting_operations_)
    operation.on_reply(Failure{FailureCode::kUnavailable, "the control primary changed"});
}

void OperationPlanner::enqueue_operation(Operation operation) {
  auto make_plan = std::exchange(view_.requested_plan, nullptr);
  if (planned_operation_) return waiting_operations_.push_back(std::move(operation));
  planned_operation_ = std::move(operation);
  worker_.submit_job([this, make_plan](const ClusterView& copy) -> Task {
    return [this, &copy, plan = make_plan(copy)]() mutable {
      const bool is_outdated = is_plan_outdated(copy, view_);
      if (is_outdated) hit_probe<"control.deferred_plan_outdated">();
      // Another copy could be outdated again, without end.
      view_.finished_plan = is_outdated ? std::any() : std::move(plan);
      view_.must_plan_inline = is_outdated;
      run_operation_(*std::exchange(planned_operation_, std::nullopt));
      view_.finished_plan.reset();
      view_.must_plan_inline = false;
      run_next_operations();
    };
  });
}

// Each of them runs from its start, because the earlier ones may have changed its outcome.
void OperationPlanner::run_next_operations() {
  while (!planned_operation_ && !waiting_operations_.empty()) {
    Operation operation = std::move(waiting_operations_.front());
    waiting_operations_.pop_front();
    run_operation_(std::move(operation));
  }
}

}  // namespace vrlog::control
