#pragma once

#include <cstddef>
#include <map>
#include <set>

#include "base/ids.h"
#include "control/policy/imbalance.h"

namespace vrlog::control {

// One run of the balancers over a layout.
//
// kManual: for `rebalance start`.
// kCheck: changes nothing, and looks for an imbalance beyond wide tolerances that a move improves.
// kAutomatic: corrects what a check has found, down to narrow tolerances. The next check is
// therefore not caused by a small change of sizes or traffic.
struct BalancePass {
  enum class Mode : std::uint8_t { kManual, kCheck, kAutomatic };

  struct Change {
    // An index into Layout::groups.
    std::size_t group = 0;
    NodeId source;
    NodeId sink;
  };

  Mode mode = Mode::kManual;
  std::set<BalanceGoal> goals{BalanceGoal::kRacks,         BalanceGoal::kDisks,
                              BalanceGoal::kReplicas,      BalanceGoal::kTopicReplicas,
                              BalanceGoal::kTraffic,       BalanceGoal::kPrimaries,
                              BalanceGoal::kTopicPrimaries};
  // The first change that a check has found for each goal.
  std::map<BalanceGoal, Change> examples;

  bool is_manual() const { return mode == Mode::kManual; }
  bool is_check() const { return mode == Mode::kCheck; }
  bool has_goal(BalanceGoal goal) const { return goals.contains(goal); }

  // Returns whether the caller makes change. A check records it instead, and removes goal.
  bool accept_change(BalanceGoal goal, const Change& change) {
    if (!is_check()) return true;
    goals.erase(goal);
    examples.try_emplace(goal, change);
    return false;
  }
};

}  // namespace vrlog::control
