#pragma once

#include <nlohmann/json_fwd.hpp>

#include "node/readiness.h"

namespace vrlog::node {

std::string_view get_role_name(vsr::Role role);

// Reports the response of `node.status`, which needs no other node.
void collect_node_status(const ShardSet& shards, const NodeOptions& options,
                         const control::Agent& agent, const control::NodeReport& report,
                         Readiness readiness, const std::vector<replica::VolumeStatus>& volumes,
                         Function<void(Result<nlohmann::json>)> on_done);

}  // namespace vrlog::node
