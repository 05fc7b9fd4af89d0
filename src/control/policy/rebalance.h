#pragma once

#include "control/policy/balance_pass.h"
#include "control/policy/layout.h"

namespace vrlog::control {

// Returns the changes of targets that balance_replicas makes, and that then even out the primaries
// by traffic, in all and of each topic.
std::vector<Move> balance_layout(const ClusterView& view, Layout& layout, BalancePass& pass);

// The plan of `rebalance start`. It leaves the control group and down nodes as they are.
std::vector<Move> plan_rebalance(const ClusterView& view);

// Returns the new targets that are not old ones. Each of them copies the group.
std::vector<NodeId> list_added_nodes(const Move& move);

struct RebalanceStep {
  // The moves to start now.
  std::vector<Move> moves;
  // The next value of ClusterView::pending_moves.
  std::shared_ptr<const std::vector<Move>> pending_moves;
  bool is_finished = false;
  // Why an automatic rebalance ends before its pending moves, or an empty string.
  std::string stop_reason;
};

// Whether a rebalance is running, or is paused with a limit on the moves that had started.
bool has_rebalance(const ClusterMetadata& metadata);

// Chooses the next moves of a rebalance, and drops those that are outdated or no longer fit.
RebalanceStep plan_rebalance_step(const ClusterView& view);
void apply_rebalance_step(ClusterView& view, const RebalanceStep& step);

}  // namespace vrlog::control
