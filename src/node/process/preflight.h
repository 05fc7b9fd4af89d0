#pragma once

#include "node/config/config.h"
#include "node/process/messages.h"
#include "storage/options.h"

namespace vrlog::node {

// For reading a data directory that another process may hold.
storage::DirectoryOptions make_inspection_options(const NodeOptions& options,
                                                  std::string path = {});

// Checks that this binary can use the node's TLS files and data directories, and that no reachable
// peer refuses it. It changes nothing, and the node may be running.
Result<> run_preflight(const NodeConfig& config, const PreflightRequest& request);

// Checks for the running node what the preflight of successor, an earlier release, overlooks.
Result<> check_earlier_release(const NodeOptions& options, const BuildInfo& successor);

}  // namespace vrlog::node
