#pragma once

#include "control/policy/balance_pass.h"
#include "control/policy/layout.h"

// Chooses the preferred primaries by reordering the targets of a layout, which copies no replica.
// No change takes a node above TrafficLoads::get_max_load, so none undoes balance_traffic.
namespace vrlog::control {

// Evens out first the primaries of the groups from first_group_index on, which alone change, and
// then those of all groups.
void balance_primaries(Layout& layout, std::size_t first_group_index, BalancePass& pass);

// Evens out the primaries of each topic as far as that keeps every node's total.
void spread_topic_primaries(Layout& layout, BalancePass& pass);

}  // namespace vrlog::control
