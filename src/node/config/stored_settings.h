#pragma once

#include "control/metadata.h"
#include "node/config/config.h"

// The settings whose first value is stored and then stays in effect.
namespace vrlog::node {

// Returns the first data directory that has a readable node record, or else the first one.
std::string choose_data_directory(const NodeOptions& options);

// Gives wal_size, and shard_count unless it is set, the values of the data directory. Returns
// kRefused for another wal_size. A directory that cannot be read is left for the boot to report.
// A new node's shard_count, and every node's buffers, then follow the machine.
Result<> apply_directory_settings(NodeConfig& config);

// Returns the metadata that the node stored last, which is empty if it cannot be read.
control::ClusterMetadata read_stored_metadata(const NodeOptions& options);

// Returns kRefused if the cluster has another consumer_group_partition_count than config sets.
Result<> check_cluster_settings(const NodeConfig& config);

}  // namespace vrlog::node
