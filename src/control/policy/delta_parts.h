#pragma once

#include "control/metadata.h"

namespace vrlog::control {

// The size up to which the records of one delta fit an entry of every node's WAL.
std::size_t get_max_delta_size(const ClusterMetadata& metadata);

// Returns at least one delta. Each fits one entry, and in their order they have the effect of
// delta. The first has the fields that are no collections. A failover can commit only a prefix of
// them.
std::vector<MetadataDelta> split_delta(const ClusterMetadata& metadata, MetadataDelta delta);

}  // namespace vrlog::control
