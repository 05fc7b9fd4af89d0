#pragma once

#include "cli/command.h"
#include "cli/dev/local_node.h"

namespace vrlog::cli {

// The options of `dev up` that create_missing_nodes reads.
std::vector<Option> make_layout_options();

// Creates the files of each node up to --nodes that has none, and returns all nodes. The directory
// remembers the options, so a later call adds nodes that match the existing ones.
Result<std::vector<LocalNode>> create_missing_nodes(const Path& cluster_directory,
                                                    const Arguments& arguments);

}  // namespace vrlog::cli
