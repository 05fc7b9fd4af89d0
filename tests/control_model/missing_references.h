#pragma once

#include "control/metadata.h"

namespace vrlog::control {

// Describes each stored ID of a topic or node that metadata lacks.
std::vector<std::string> list_missing_references(const ClusterMetadata& metadata);

}  // namespace vrlog::control
