#pragma once

#include "cluster.h"

namespace vrlog::simulation {

// Changes plan so that the records can fill disks of a few hundred KiB.
void adapt_plan_to_small_disks(Plan& plan, environment::Random& random);

// Gives each node a disk of another size that has room for at most a few more replicas. Then it
// loses nodes and asks for moves, in half of the runs beside automatic balancing, and aborts if a
// disk becomes full. The disks are large afterwards.
void exercise_small_disks(environment::World& world, Plan& plan, Cluster& cluster);

}  // namespace vrlog::simulation
