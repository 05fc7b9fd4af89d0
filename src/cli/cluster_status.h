#pragma once

#include "cli/output.h"

namespace vrlog::cli {

// Prints the response of cluster.status in at most 40 lines, whatever the size of the cluster.
void print_cluster_status(const Json& status);
// Prints the unreplicated_group_count of a status or a drain, unless it is absent or 0.
void print_unreplicated_groups(const Json& response);

}  // namespace vrlog::cli
