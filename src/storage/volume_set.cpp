#include "storage/volume_set.h"

#include "base/probe.h"
#include "format/features.h"
#include "storage/resharding.h"
#include "storage/shard_recovery.h"
#include "storage/shard_witness.h"

namespace vrlog::storage {
namespace {

// The count is 0 until the directory is formatted.
bool needs_resharding(const DataDirectory& directory) {
  return directory.node.shard_count != 0 &&
         directory.node.shard_count != directory.options.shard_count;
}

// Stages all volumes before it commits any, so that they keep equal counts if one lacks space.
Result<> apply_shard_count(io::EventLoop& loop, std::vector<DataDirectory>& directories,
                           std::string& failed_path) {
  io::Disk& disk = loop.get_disk();
  for (const DataDirectory& directory : directories) {
    failed_path = directory.options.path;
    TRY(discard_staged_shards(disk, directory));
    if (!needs_resharding(directory)) continue;
    Result<> staged = check_shard_count_change(disk, directory).and_then([&] {
      return stage_shards(loop, directory, directory.options.shard_count);
    });
    if (staged) continue;
    for (const DataDirectory& other : directories) std::ignore = discard_staged_shards(disk, other);
    const ErrorCode code = staged.error().code;
    if (code != ErrorCode::kNoSpace && code != ErrorCode::kFailedPrecondition) return staged;
    if (!directory.options.may_omit_volumes || needs_resharding(directories.front()))
      failed_path.clear();
    return make_error(
        ErrorCode::kFailedPrecondition, "shard_count={} cannot be applied to data_directory={}: {}",
        directory.options.shard_count, directory.options.path, staged.error().message);
  }
  for (DataDirectory& directory : directories) {
    failed_path = directory.options.path;
    if (needs_resharding(directory))
      TRY(commit_staged_shards(loop, directory, directory.options.shard_count));
  }
  return {};
}

// A volume that has booted alone lists no other, although one of them can have replaced its DiskId
// since. The control group would take the retired ID for a restore, so the boot replaces it too.
// has_lost_volume says that a volume has failed after this boot had inspected it.
void account_for_absent_volumes(VolumeSet& volumes, bool has_lost_volume) {
  std::vector<DataDirectory>& directories = volumes.directories;
  DataDirectory& first = directories.front();
  // Without a witness, any absent volume may have served. Older formats detect a restore only for
  // an unchanged DiskId, and that takes precedence.
  const bool suspects_missed_boot = !volumes.failures.empty() && !first.has_proof() &&
                                    has_feature(first.node.format_level, Feature::kVolumePositions);
  first.may_have_retired_id |= has_lost_volume || suspects_missed_boot;
  if (std::ranges::any_of(directories, &DataDirectory::may_have_retired_id))
    discard_proofs(directories, "the node may have booted on another data directory");
  // A boot with a proof keeps its DiskId.
  if (first.has_proof()) return;
  for (const auto& [path, error] : volumes.failures)
    ShardWitness(first.options.volatile_memory, path, 0).record_missed_boot();
}

// Returns false if the volumes must be inspected again. An error of one volume sets failed_path.
Result<bool> attempt_start(io::EventLoop& loop, std::vector<DataDirectory>& directories,
                           absl::FunctionRef<Result<>(const DataDirectory&)> check,
                           const VolumePreparer& prepare, std::string& failed_path) {
  for (const DataDirectory& directory : directories) {
    TRY(check(directory).or_else([&](const Error& error) {
      if (error.code != ErrorCode::kUnsupportedVersion) failed_path = directory.options.path;
    }));
  }
  for (DataDirectory& directory : directories) {
    if (directory.node.next_shard_count == 0) continue;
    failed_path = directory.options.path;
    TRY(resume_resharding(loop.get_disk(), directory));
    return false;
  }
  if (prepare) prepare(directories);
  TRY(start_directories(loop, directories, failed_path));
  TRY(apply_shard_count(loop, directories, failed_path));
  return true;
}

}  // namespace

Result<VolumeSet> start_volumes(io::EventLoop& loop, const DirectoryOptions& options,
                                const std::vector<std::string>& paths,
                                absl::FunctionRef<Result<>(const DataDirectory&)> check,
                                const VolumePreparer& prepare, VolumeFailures failures) {
  std::set<std::string> released_paths;
  bool has_lost_volume = false;
  while (true) {
    VolumeSet volumes = TRY(inspect_volumes(loop.get_disk(), options, paths, failures));
    account_for_absent_volumes(volumes, has_lost_volume);
    std::string failed_path;
    const Result<bool> is_started =
        attempt_start(loop, volumes.directories, check, prepare, failed_path);
    if (is_started && *is_started) return volumes;
    if (is_started) continue;
    if (failed_path.empty() || volumes.directories.size() == 1)
      return tl::make_unexpected(is_started.error());
    // The failed attempt has released the reserves.
    if (is_started.error().code == ErrorCode::kNoSpace && released_paths.insert(failed_path).second)
      continue;
    hit_probe<"storage.volume_failed_at_boot">();
    failures.emplace(failed_path, is_started.error());
    has_lost_volume |=
        std::ranges::any_of(volumes.directories, [&](const DataDirectory& directory) {
          return directory.options.path == failed_path && !directory.is_empty;
        });
  }
}

std::vector<ShardCountFallback> list_shard_count_fallbacks(io::Disk& disk, DirectoryOptions options,
                                                           const std::vector<std::string>& paths) {
  std::set<std::uint32_t> shard_counts;
  for (const std::string& path : paths) {
    options.path = path;
    if (const auto record = read_node_record(disk, options).value_or(std::nullopt))
      shard_counts.insert(get_final_shard_count(*record));
  }
  std::vector<ShardCountFallback> fallbacks;
  for (const bool may_omit_volumes : {false, true}) {
    for (const std::uint32_t count : shard_counts) fallbacks.push_back({count, may_omit_volumes});
  }
  return fallbacks;
}

Result<> check_shard_count_change(io::Disk& disk, const DataDirectory& directory) {
  const DirectoryOptions& options = directory.options;
  if (!needs_resharding(directory)) return {};
  if (!has_feature(options.support.versions.max, Feature::kVolumes)) {
    return make_error(ErrorCode::kFailedPrecondition, "this build lacks format version {}",
                      get_first_version(Feature::kVolumes));
  }
  std::uint64_t size = options.shard_count * options.storage.wal_size;
  for (const RecoveredShard& shard : directory.shards) {
    for (const auto& [number, file] : shard.image->log_files) size += file->live_size;
  }
  // More shards must not fill the disk. Fewer shards free space in the end.
  if (options.shard_count > directory.node.shard_count) size += options.storage.min_available_bytes;
  const std::uint64_t available_size = TRY(disk.get_space(options.path)).available_bytes;
  if (size <= available_size) return {};
  return make_error(ErrorCode::kNoSpace, "{} new shards need {} bytes, and {} has {} available",
                    options.shard_count, size, options.path, available_size);
}

}  // namespace vrlog::storage
