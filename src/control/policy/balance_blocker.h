#pragma once

#include "control/policy/cluster_view.h"

namespace vrlog::control {

// Returns why automatic balancing may start no move, or an empty string. It needs no report of a
// group.
std::string find_balance_blocker(const ClusterView& view);

// Returns why the use of some disk is about to change without a move, or an empty string.
std::string find_large_transfer(const ClusterView& view);

}  // namespace vrlog::control
