#pragma once

#include <cstddef>
#include <cstdint>

#include "node/config/config.h"

// The defaults that depend on the machine. See journal/design/node-sizing.md.
namespace vrlog::node {

struct MachineResources {
  // What the affinity and the cgroups allow, and what the whole machine has.
  std::size_t core_count = 1;
  std::size_t machine_core_count = 1;
  std::uint64_t memory_size = 0;
  // The lowest of the data directories: the available space for a new node, and otherwise the
  // capacity, so that the node's own records change no recommendation.
  std::uint64_t disk_size = 0;
  std::uint64_t descriptor_limit = 0;
  std::uint64_t file_size_limit = UINT64_MAX;
};

MachineResources measure_resources(const NodeOptions& options, bool is_new_node);

// Returns the shard_count that a new node with config would get, unless config sets one.
std::uint32_t choose_shard_count(const NodeConfig& config, const MachineResources& resources);

// Returns the wal_size of a new node, unless config sets one. config.shard_count must be final.
std::uint64_t choose_wal_size(const NodeConfig& config, const MachineResources& resources);

// Limits the frontends, and lowers the buffers and caches that config does not set, so that they
// fit in memory_size. config.shard_count must be final.
void fit_memory(NodeConfig& config, std::uint64_t memory_size);

}  // namespace vrlog::node
