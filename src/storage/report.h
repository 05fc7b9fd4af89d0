#pragma once

#include <nlohmann/json_fwd.hpp>

#include "storage/data_directory.h"

// The output of `vrlog storage check` and `vrlog storage dump`.
namespace vrlog::storage {

// Returns {"path", "is_empty", "is_restored", "node_id", "cluster_id", "format_level",
// "format_floor", "shard_count", "replica_count", "findings": [text]}.
nlohmann::json summarize_directory(const DataDirectory& directory);

// Adds "node", "files" and "shards": every record, checkpoint and WAL entry, without their bodies.
nlohmann::json dump_directory(const DataDirectory& directory);

}  // namespace vrlog::storage
