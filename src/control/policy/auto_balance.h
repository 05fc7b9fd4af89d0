#pragma once

#include "control/policy/cluster_view.h"

// Starts a rebalance once an imbalance has lasted. See journal/design/automatic-balancing.md.
namespace vrlog::control {

struct BalanceCheck {
  Imbalances imbalances;
  // Empty unless one of imbalances has lasted for get_auto_balance_delay.
  std::vector<Move> moves;
};

// The caller has found no blocker with find_balance_blocker.
bool is_balance_check_due(const ClusterView& view);

// Visits all groups. Returns nothing during a large transfer.
std::optional<BalanceCheck> check_balance(const ClusterView& view);

// Records the imbalances, and starts a rebalance with the moves.
void apply_balance_check(ClusterView& view, std::optional<BalanceCheck> check);

// Restarts the delay of every imbalance. It is for a view that has a blocker.
void discard_imbalances(ClusterView& view);

std::string_view get_goal_name(BalanceGoal goal);

}  // namespace vrlog::control
