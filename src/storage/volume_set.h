#pragma once

#include <absl/functional/function_ref.h>

#include <functional>

#include "storage/data_directory.h"

// The boot of a node with any number of data directories, or volumes. Each volume has every shard,
// and a copy of the node record and of the node files. All functions block. See
// docs/operating/disks.md.
namespace vrlog::storage {

// Why each volume cannot be used, by path.
using VolumeFailures = std::map<std::string, Error>;

struct VolumeSet {
  // The usable volumes; at least one. The first has the current node record and node files.
  std::vector<DataDirectory> directories;
  VolumeFailures failures;
};

// Like inspect_directory for each of paths, which replaces options.path. A volume that is missing,
// unreadable, or empty without allow_formatting is a failure as long as another one has data.
Result<VolumeSet> inspect_volumes(io::Disk& disk, const DirectoryOptions& options,
                                  const std::vector<std::string>& paths,
                                  VolumeFailures known_failures = {});

// Makes the start of inspected volumes count as a reboot, which begins a new generation.
void discard_proofs(std::span<DataDirectory> directories, std::string_view reason);

// Receives the accepted volumes before each attempt to start them.
using VolumePreparer = std::function<void(std::span<DataDirectory>)>;

// Inspects the volumes, and starts them with options.shard_count if check accepts each of them.
// kFailedPrecondition means that they have kept another shard count, with which a boot can succeed.
Result<VolumeSet> start_volumes(io::EventLoop& loop, const DirectoryOptions& options,
                                const std::vector<std::string>& paths,
                                absl::FunctionRef<Result<>(const DataDirectory&)> check,
                                const VolumePreparer& prepare = nullptr,
                                VolumeFailures failures = {});

// Includes a change that a crash has interrupted.
inline std::uint32_t get_final_shard_count(const NodeRecord& record) {
  return record.next_shard_count != 0 ? record.next_shard_count : record.shard_count;
}

// Fields of DirectoryOptions.
struct ShardCountFallback {
  std::uint32_t shard_count = 0;
  bool may_omit_volumes = false;
};

// Returns what to try, in order, while start_volumes fails with kFailedPrecondition. A volume is
// omitted only if no stored count suits all of them.
std::vector<ShardCountFallback> list_shard_count_fallbacks(io::Disk& disk, DirectoryOptions options,
                                                           const std::vector<std::string>& paths);

// Returns the reason for which start_volumes would not apply options.shard_count, if it is known
// before any write.
Result<> check_shard_count_change(io::Disk& disk, const DataDirectory& directory);

}  // namespace vrlog::storage
