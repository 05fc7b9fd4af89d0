#include "control/primary/placement_planner.h"

#include "control/policy/auto_balance.h"
#include "control/policy/balance_blocker.h"
#include "control/policy/rebalance.h"
#include "control/policy/repair.h"
#include "control/policy/repair_plan.h"

namespace vrlog::control {
namespace {

constexpr Duration kRepairInterval = 500ms;
constexpr Duration kMaxRoundDelay = 5s;

// Returns whether the group and the nodes of move are as in the copy that it was planned on. A
// record that has one address in both versions is unchanged.
bool is_move_current(const ClusterView& copy, const ClusterView& view, const Move& move) {
  const ClusterMetadata& old_metadata = copy.get_metadata();
  const ClusterMetadata& metadata = view.get_metadata();
  const auto is_unchanged = [&](NodeId node) {
    return old_metadata.find_node(node) == metadata.find_node(node) &&
           copy.get_observation(node).liveness == view.get_observation(node).liveness;
  };
  return old_metadata.find_assignment(move.group) == metadata.find_assignment(move.group) &&
         old_metadata.find_topic(move.group.topic)->replica_count ==
             metadata.find_topic(move.group.topic)->replica_count &&
         std::ranges::all_of(move.old_targets, is_unchanged) &&
         std::ranges::all_of(move.new_targets, is_unchanged);
}

void remove_outdated_moves(const ClusterView& copy, const ClusterView& view,
                           std::vector<Move>& moves) {
  std::erase_if(moves, [&](const Move& move) { return !is_move_current(copy, view, move); });
}

void apply_repairs(const ClusterView& copy, ClusterView& view, std::vector<Move> moves) {
  remove_outdated_moves(copy, view, moves);
  std::erase_if(moves,
                [&](const Move& move) { return view.find_serving_report(move.group) == nullptr; });
  view.change_targets(moves);
}

// Returns false if an operator has started or paused the rebalance since the copy.
bool is_rebalance_current(const ClusterView& copy, const ClusterView& view) {
  return copy.rebalance_command_count == view.rebalance_command_count &&
         copy.get_metadata().rebalance.is_running == view.get_metadata().rebalance.is_running;
}

}  // namespace

void PlacementPlanner::handle_tick() {
  if (start_time_ || view_.now < next_start_time_) return;
  start_time_ = view_.now;
  prepare_repairs(view_);
  if (has_rebalance(view_.get_metadata())) return submit_plan();
  worker_.submit_job_without_groups([this](const ClusterView& copy) -> Task {
    return [this, is_blocked = !find_balance_blocker(copy).empty(),
            has_repairs = may_need_repairs(copy, list_evicted_nodes(copy))] {
      if (is_blocked) discard_imbalances(view_);
      if (!is_blocked && is_balance_check_due(view_)) submit_balance_check();
      if (has_repairs) return submit_plan();
      view_.repair_shortfall = {};
      finish_round(kRepairInterval);
    };
  });
}

void PlacementPlanner::submit_plan() {
  worker_.submit_job([this](ClusterView& copy) -> Task {
    RepairPlan repairs = plan_repairs(copy, list_evicted_nodes(copy), {});
    // Both plans would count on the same space, and the repairs come first.
    std::optional<RebalanceStep> step;
    if (repairs.moves.empty()) step = plan_rebalance_step(copy);
    return [this, &copy, shortfall = sum_shortfall(copy, repairs.unplaced_groups),
            moves = std::move(repairs.moves), step = std::move(step)]() mutable {
      const ClusterMetadata& metadata = copy.get_metadata();
      const bool is_urgent = step && step->pending_moves && has_rebalance(metadata) &&
                             !metadata.rebalance.is_automatic;
      finish_round(is_urgent ? Duration{} : kRepairInterval);
      if (!can_change_view_()) return;
      view_.repair_shortfall = shortfall;
      apply_repairs(copy, view_, std::move(moves));
      if (step && is_rebalance_current(copy, view_)) {
        remove_outdated_moves(copy, view_, step->moves);
        apply_rebalance_step(view_, *step);
      }
      on_view_changed_();
    };
  });
}

void PlacementPlanner::submit_balance_check() {
  if (std::exchange(is_checking_balance_, true)) return;
  balance_worker_.submit_job([this](const ClusterView& copy) -> Task {
    return [this, &copy, check = check_balance(copy)]() mutable {
      is_checking_balance_ = false;
      // A blocker or a rebalance since the copy has reset start_times.
      if (!can_change_view_() || !is_rebalance_current(copy, view_) ||
          copy.balance.start_times != view_.balance.start_times)
        return;
      apply_balance_check(view_, std::move(check));
      on_view_changed_();
    };
  });
}

// In a large cluster the delay grows with the round, so that planning takes a fifth of one core.
void PlacementPlanner::finish_round(Duration min_delay) {
  const MonotonicTime now = loop_.get_monotonic_time();
  next_start_time_ = now + std::clamp(4 * (now - *start_time_), min_delay, kMaxRoundDelay);
  start_time_.reset();
}

}  // namespace vrlog::control
