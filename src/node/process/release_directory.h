#pragma once

#include <string>

#include "node/config/config.h"

// The binaries that a roll may run on this node. No path comes from the admin API.
namespace vrlog::node {

// Returns the canonical path of <release_directory>/<release>/vrlog.
Result<std::string> find_release_binary(const ConfigSource& source, const NodeConfig& config,
                                        const std::string& release);

// Durably points "<binary_link>.previous" to this process's binary.
Result<> record_previous_binary(const NodeConfig& config);
// Returns the canonical path to which that link points.
Result<std::string> find_previous_binary(const NodeConfig& config);

}  // namespace vrlog::node
