#pragma once

#include <nlohmann/json_fwd.hpp>

#include "io/disk.h"
#include "storage/options.h"

// `vrlog storage check` and `vrlog storage dump`. Both take no lock and change no byte, and fail
// with the error that would refuse a boot.
namespace vrlog::storage {

// Returns {"path", "is_empty", "is_restored", "node_id", "cluster_id", "format_level",
// "format_floor", "shard_count", "replica_count", "findings": [text]}.
Result<nlohmann::json> check_directory(io::Disk& disk, const std::string& path,
                                       const format::FormatSupport& support);

// Adds "node", "files" and "shards": every record, checkpoint and WAL entry, without their bodies.
Result<nlohmann::json> dump_directory(io::Disk& disk, const std::string& path,
                                      const format::FormatSupport& support);

}  // namespace vrlog::storage
