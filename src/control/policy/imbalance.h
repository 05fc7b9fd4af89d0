#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/time.h"

namespace vrlog::control {

// What a rebalance evens out. The first four copy replicas, and the others change only primaries.
enum class BalanceGoal : std::uint8_t {
  kRacks,
  kDisks,
  kReplicas,
  kTopicReplicas,
  kTraffic,
  kPrimaries,
  kTopicPrimaries,
};

// Describes one example for each goal that is missed by a wide margin and that a move improves.
using Imbalances = std::map<BalanceGoal, std::string>;

// What automatic balancing has seen. A new control primary starts with none of it.
struct BalanceObservation {
  // Of the last check. During an automatic rebalance, the reasons for it.
  Imbalances imbalances;
  // Every check since then has found the goal in imbalances.
  std::map<BalanceGoal, MonotonicTime> start_times;
  // Absent until the first check after a rebalance or a blocker.
  std::optional<MonotonicTime> check_time;
  // ClusterView::pending_moves come from a check, and do not outlast their rebalance.
  bool has_pending_moves = false;
};

}  // namespace vrlog::control
