#pragma once

#include "control/policy/cluster_view.h"

// The secret from which every node derives the SCRAM salts of unknown users. A change of it would
// show which users are unknown, because the salts of the others stay.
namespace vrlog::control {

std::string get_decoy_key(const ClusterMetadata& metadata);

// Once the cluster has a user, makes the present key independent of the control group's members.
void store_decoy_key(ClusterView& view);

}  // namespace vrlog::control
