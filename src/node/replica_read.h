#pragma once

#include <nlohmann/json_fwd.hpp>

#include "control/metadata.h"
#include "node/replica/replica_caller.h"

namespace vrlog::node {

// Reports the response of `partition.read_replica`. It needs no quorum of any group.
void read_replica(ReplicaCaller& caller, const control::ClusterMetadata& metadata,
                  const nlohmann::json& arguments, Function<void(Result<nlohmann::json>)> on_done);

}  // namespace vrlog::node
