#pragma once

#include "control/admin/arguments.h"
#include "control/policy/cluster_view.h"

namespace vrlog::control {

// Returns what automatic balancing is doing, and why.
Json make_auto_balance_json(const ClusterView& view);

// Tells a cluster that could balance automatically how to enable that, until an operator has chosen
// either value of the setting.
std::vector<std::string> list_balance_hints(const ClusterView& view);

}  // namespace vrlog::control
