// The part of volume_set.h that reads the volumes and compares them with one another.

#include "base/probe.h"
#include "format/features.h"
#include "storage/move_marker.h"
#include "storage/saved_witness.h"
#include "storage/shard_recovery.h"
#include "storage/volume_set.h"

namespace vrlog::storage {
namespace {

// Otherwise the directory is intact, and it is wrong for this process to use it.
bool is_volume_failure(io::Disk& disk, DirectoryOptions options, const Error& error) {
  if (error.code == ErrorCode::kUnsupportedVersion || error.code == ErrorCode::kInvalidArgument)
    return false;
  if (options.should_lock) {
    const auto lock = disk.lock_directory(options.path);
    if (!lock && lock.error().code == ErrorCode::kUnavailable) return false;
  }
  const NodeId node_id = std::exchange(options.node_id, {});
  const auto record = read_node_record(disk, options).value_or(std::nullopt);
  return !record || node_id == NodeId{} || record->node_id == node_id;
}

Result<> check_same_node(const DataDirectory& left, const DataDirectory& right) {
  const auto refuse_because = [&](std::string_view reason) {
    return make_error(ErrorCode::kRefused,
                      "the data directories {} and {} {}; remove one from data_directories",
                      left.options.path, right.options.path, reason);
  };
  if (left.node.directory_id == right.node.directory_id)
    return refuse_because("are copies of one directory");
  if (left.node.node_id != right.node.node_id) return refuse_because("belong to different nodes");
  if (left.node.cluster_id != right.node.cluster_id && left.node.cluster_id != ClusterId{} &&
      right.node.cluster_id != ClusterId{})
    return refuse_because("belong to different clusters");
  return {};
}

auto get_record_age(const DataDirectory& directory) {
  return std::pair(get_boot_count(get_disk_generation(directory)), directory.node.volumes.revision);
}

void detect_restore(DataDirectory& directory, const DataDirectory& other) {
  // A peer has detected a rollback, and does not know of which volume.
  if (other.has_pending_restore && !directory.has_pending_restore)
    mark_directory_restored(directory);
  const auto known = other.node.volumes.records.find(directory.node.directory_id);
  const std::uint32_t boot_count = get_boot_count(get_disk_generation(directory));
  if (known == other.node.volumes.records.end() || boot_count >= known->second.boot_count) return;
  hit_probe<"storage.volume_rollback_detected">();
  directory.findings.push_back(fmt::format(
      "{}: the files were rolled back: they have boot_count={}, and {} has recorded {}",
      directory.options.path, boot_count, other.options.path, known->second.boot_count));
  mark_directory_restored(directory);
}

// Puts the volumes that have every completed write of the node record and node files first.
void order_by_authority(std::vector<DataDirectory>& directories) {
  const VolumeList newest = std::ranges::max_element(directories, {}, get_record_age)->node.volumes;
  std::ranges::sort(directories, std::greater{}, [&](const DataDirectory& directory) {
    const auto known = newest.records.find(directory.node.directory_id);
    return std::tuple(directory.node.cluster_id != ClusterId{}, !directory.is_restored,
                      known != newest.records.end() && !known->second.is_stale,
                      directory.has_proof(), directory.findings.empty(), get_record_age(directory),
                      directory.options.path);
  });
  directories.front().node.volumes = newest;
}

// Whether these are exactly the volumes of one boot. One that alone lacks a proof may be a copy,
// whose original must not keep the current generation.
bool are_from_same_boot(const std::vector<DataDirectory>& directories) {
  const DataDirectory& first = directories.front();
  const auto& records = first.node.volumes.records;
  if (records.empty()) return directories.size() == 1;
  return records.size() == directories.size() &&
         std::ranges::all_of(directories, [&](const DataDirectory& directory) {
           return !directory.is_empty && records.contains(directory.node.directory_id) &&
                  !directory.is_restored && directory.node.disk_id == first.node.disk_id &&
                  get_disk_generation(directory) == get_disk_generation(first) &&
                  directory.has_proof() == first.has_proof();
         });
}

Result<> check_new_volume(io::Disk& disk, const DataDirectory& directory, const NodeRecord& node) {
  if (!is_formatting_allowed(disk, directory.options.path)) {
    return make_error(ErrorCode::kRefused,
                      "data_directory={} is empty; mount its volume, or run `vrlog node add-disk` "
                      "if the disk is new",
                      directory.options.path);
  }
  if (node.cluster_id == ClusterId{} || has_feature(node.format_level, Feature::kVolumes))
    return {};
  return make_error(ErrorCode::kRefused,
                    "data_directory={} cannot be added at format version {}; run `vrlog upgrade "
                    "finalize` to reach version {}",
                    directory.options.path, node.format_level,
                    get_first_version(Feature::kVolumes));
}

}  // namespace

void discard_proofs(std::span<DataDirectory> directories, std::string_view reason) {
  for (DataDirectory& directory : directories) {
    for (RecoveredShard& shard : directory.shards) {
      if (shard.has_proof()) shard.image->unproven_reason = reason;
      shard.is_current = false;
      for (RecoveredReplica& replica : shard.replicas)
        replica.is_fresh = replica.has_saved_proof = false;
    }
  }
}

Result<VolumeSet> inspect_volumes(io::Disk& disk, const DirectoryOptions& options,
                                  const std::vector<std::string>& paths,
                                  VolumeFailures known_failures) {
  if (paths.size() > 1 && !has_feature(options.support.versions.max, Feature::kVolumes)) {
    return make_error(
        ErrorCode::kUnsupportedVersion,
        "several data directories need format version {}, and this build has range={}",
        get_first_version(Feature::kVolumes), options.support.versions);
  }
  VolumeSet volumes{.failures = std::move(known_failures)};
  std::vector<DataDirectory>& directories = volumes.directories;
  std::vector<DataDirectory> empty_directories;
  for (const std::string& path : paths) {
    if (volumes.failures.contains(path)) continue;
    DirectoryOptions own_options = options;
    own_options.path = path;
    if (Result<DataDirectory> directory = inspect_directory(disk, own_options)) {
      (directory->is_empty ? empty_directories : directories).push_back(*std::move(directory));
    } else if (paths.size() > 1 && is_volume_failure(disk, own_options, directory.error())) {
      volumes.failures.emplace(path, directory.error());
    } else {
      return tl::make_unexpected(directory.error());
    }
  }
  if (directories.empty()) {
    // The node is new only if every volume is known to be empty.
    if (!volumes.failures.empty()) return tl::make_unexpected(volumes.failures.begin()->second);
    return VolumeSet{.directories = std::move(empty_directories)};
  }
  for (DataDirectory& directory : directories) {
    for (const DataDirectory& other : directories) {
      if (&other == &directory) continue;
      TRY(check_same_node(directory, other));
      detect_restore(directory, other);
    }
  }
  order_by_authority(directories);
  resume_unfinished_moves(directories);
  for (DataDirectory& directory : empty_directories) {
    if (const Result<> result = check_new_volume(disk, directory, directories.front().node)) {
      directories.push_back(std::move(directory));
    } else {
      volumes.failures.emplace(directory.options.path, result.error());
    }
  }
  read_saved_witness(disk, directories);
  if (!are_from_same_boot(directories)) {
    hit_probe<"storage.volume_set_changed">();
    // If the boot kept a proof with a new DiskId or generation, peers could not refuse volumes
    // whose copies have served on another machine.
    discard_proofs(directories, "the node's data directories differ from those of its last boot");
  }
  return volumes;
}

}  // namespace vrlog::storage
