#pragma once

#include "node/config/config.h"

// The limits and permissions of the process.
namespace vrlog::node {

// Raises the soft limits and fits config to them. Returns kRefused if a limit is too low to boot,
// or if the process may not use a file of its data directory. It changes no file.
Result<> prepare_environment(NodeConfig& config);

// Adds to options.hung_directories each other data directory that completes no write within
// disk_failure_timeout while another one does.
void probe_data_directories(NodeOptions& options);

// Starts to resolve the hosts of the node's peers, so that a successor needs no lookup to boot.
void prefetch_peer_addresses(const NodeOptions& options);

// Writes delayed log lines, and renews the problems that last. Call it every few seconds.
void poll_environment();

}  // namespace vrlog::node
