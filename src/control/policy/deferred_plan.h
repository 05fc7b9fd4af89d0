#pragma once

#include "control/policy/cluster_view.h"

namespace vrlog::control {

// Returns make_plan(view), for a plan that visits all groups. On a view that defers its planning,
// the first call fails instead: the control primary computes the plan on a copy, off its event
// loop, and then runs the whole operation again.
//
// An operation calls this at most once, before it changes anything. make_plan owns its captures.
template <typename MakePlan, typename Plan = std::invoke_result_t<MakePlan, const ClusterView&>>
Plan get_deferred_plan(ClusterView& view, MakePlan make_plan) {
  if (Plan* plan = std::any_cast<Plan>(&view.finished_plan)) return std::move(*plan);
  if (!view.defers_planning || view.must_plan_inline) return make_plan(view);
  view.requested_plan = [make_plan](const ClusterView& copy) { return std::any(make_plan(copy)); };
  return make_error(ErrorCode::kUnavailable, "the operation has not been planned yet");
}

}  // namespace vrlog::control
