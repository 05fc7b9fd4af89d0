#pragma once

#include "storage/data_directory.h"

// Changes the shard count of a data directory during a boot. The new shards are written beside the
// old ones, one write of the node record commits them, and renames complete the change. No segment
// is copied. All functions block. See journal/design/shard-count.md.
namespace vrlog::storage {

// The subdirectory of a data directory that holds the new shards.
inline constexpr std::string_view kStagingName = "resharding";

// An empty file in each old shard tells it from the new shard that takes its name.
std::string get_superseded_marker_path(const DataDirectory& directory, std::uint32_t shard_index);
std::string get_staging_path(const DataDirectory& directory);

// Writes the new shards of a started directory, whose own shards stay valid. Fails with
// kFailedPrecondition if the entries above the checkpoints do not fit in the new WALs.
Result<> stage_shards(io::EventLoop& loop, const DataDirectory& directory,
                      std::uint32_t shard_count);

// Deletes staged shards that were not committed.
Result<> discard_staged_shards(io::Disk& disk, const DataDirectory& directory);

// Follows stage_shards. Afterwards directory has the new shards, started, with the same proofs.
Result<> commit_staged_shards(io::EventLoop& loop, DataDirectory& directory,
                              std::uint32_t shard_count);

// Refuses a directory with a committed change if one of the new shards is missing.
Result<> check_staged_shards(io::Disk& disk, const DataDirectory& directory);

// Completes a change that an earlier boot has committed. directory must then be inspected again.
Result<> resume_resharding(io::Disk& disk, DataDirectory& directory);

}  // namespace vrlog::storage
