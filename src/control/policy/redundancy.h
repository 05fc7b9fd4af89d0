#pragma once

#include "control/metadata.h"

// Refusals of layouts that survive fewer failures than they could.
namespace vrlog::control {

// The rack of each of some nodes.
using Racks = std::vector<std::string_view>;

Racks list_racks(const ClusterMetadata& metadata, const std::vector<NodeId>& nodes);

// Whether the loss of one rack leaves the nodes without a majority.
bool has_majority_in_one_rack(const Racks& racks);

// Whether replica_count of the nodes can be chosen so that no rack has a majority of them.
bool can_survive_rack_loss(const Racks& available_racks, std::size_t replica_count);

// Returns kFailedPrecondition if one failure stops a control group in control_racks, and nodes in
// available_racks allow a safer one.
Result<> check_control_layout(const Racks& control_racks, const Racks& available_racks);

}  // namespace vrlog::control
