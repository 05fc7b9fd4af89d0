#pragma once

#include "cluster.h"

namespace vrlog::simulation {

// A member that has rebooted waits forever for another that damaged_node has lost, or whose entries
// it has lost. From now on, this attests the disks of exactly such members. It reads the loss from
// the disks, so a group that waits for any other reason fails the run. If a member waits
// because damaged_node runs an old build on a backup from before a finalize, this installs the new
// build instead.
void schedule_attestations(environment::World& world, Cluster& cluster,
                           SimulatedNode& damaged_node);

}  // namespace vrlog::simulation
