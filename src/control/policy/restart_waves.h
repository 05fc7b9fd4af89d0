#pragma once

#include <map>

#include "control/metadata.h"

namespace vrlog::control {

// The wave of each node, counted from 0. The nodes of one wave can restart together.
using RestartWaves = std::map<NodeId, std::size_t>;

// Returns how many of a group's members can restart together.
constexpr std::size_t count_spare_members(std::size_t member_count) {
  return std::max<std::size_t>(1, (member_count - 1) / 2);
}

// Divides the nodes into few waves. It visits every group. The result only orders permits, so it
// may be outdated.
RestartWaves plan_restart_waves(const ClusterMetadata& metadata);

}  // namespace vrlog::control
