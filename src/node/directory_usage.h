#pragma once

#include "node/shard_set.h"

namespace vrlog::node {

// Call it on shard 0, where on_done runs too.
void collect_directory_usage(const ShardSet& shards, const NodeOptions& options,
                             io::DiskQueue& queue,
                             Function<void(std::vector<kafka::DirectoryUsage>)> on_done);

}  // namespace vrlog::node
