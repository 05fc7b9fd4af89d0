#pragma once

#include "cli/output.h"

namespace vrlog::cli {

// Prints the response of cluster.status in at most 40 lines, whatever the size of the cluster.
void print_cluster_status(const Json& status);

}  // namespace vrlog::cli
