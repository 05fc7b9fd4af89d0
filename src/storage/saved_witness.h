#pragma once

#include <span>

#include "storage/data_directory.h"

// A witness ends with its machine, so a shutdown can move its verdict to the disk. A snapshot holds
// that file too. It is therefore a proof only for the next boot, and only once an arbiter has
// confirmed that no other copy has booted. See journal/design/reboots.md. All functions block.
namespace vrlog::storage {

// Requires that no process runs on paths. Returns the number of replicas whose proof is now on the
// disk. The witness in memory proves nothing afterwards.
Result<std::size_t> save_witness(io::Disk& disk, const DirectoryOptions& options,
                                 const std::vector<std::string>& paths, WallTime now);

// Sets RecoveredReplica::witness_save_time, and has_saved_proof unless the directories have changed
// since save_witness.
void read_saved_witness(io::Disk& disk, std::span<DataDirectory> directories);

}  // namespace vrlog::storage
