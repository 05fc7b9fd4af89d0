#pragma once

#include "control/admin/arguments.h"
#include "control/policy/cluster_view.h"

namespace vrlog::control {

// Adds the disk space of the cluster and of its nodes to a response of `cluster.status` that has
// its nodes and warnings. A figure that needs the sizes of disks is null until nodes report them.
void add_capacity_status(const ClusterView& view, Json& status);

}  // namespace vrlog::control
