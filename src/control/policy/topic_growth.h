#pragma once

#include "control/policy/cluster_view.h"

// Members that miss a growth could boot without a control quorum, and report the old partition
// count. A growth is therefore announced first, and waits until a majority of each partition has
// stored that. A node that finds an announcement describes the topic only once it has a session.
namespace vrlog::control {

// Fails if a majority of a partition is down.
Result<> check_growth(const ClusterView& view, const Topic& topic);

// Returns kUnavailable, on which a caller repeats its request, until topic may grow. It changes no
// metadata.
Result<> request_growth(ClusterView& view, const Topic& topic);

// Announces the requested growths, and withdraws those whose caller has given up.
void update_growth_announcements(ClusterView& view);

}  // namespace vrlog::control
