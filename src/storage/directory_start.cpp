// The writing phase of the boot of a node's data directories.

#include <absl/functional/function_ref.h>

#include "base/log.h"
#include "storage/move_marker.h"
#include "storage/node_store.h"
#include "storage/shard_recovery.h"
#include "storage/space_reserve.h"
#include "storage/superseded_replicas.h"

namespace vrlog::storage {
namespace {

bool has_unknown_replica(const DataDirectory& directory) {
  return std::ranges::any_of(directory.shards, &ShardImage::has_unknown_replica,
                             &RecoveredShard::image);
}

class DirectoryStarter {
 public:
  DirectoryStarter(io::EventLoop& loop, std::span<DataDirectory> directories,
                   std::string& failed_path)
      : loop_(loop), disk_(loop.get_disk()), directories_(directories), failed_path_(failed_path) {}

  Result<> start_all() {
    // The next boot takes the new node records for those of a boot that kept its proofs.
    for (const DataDirectory& directory : directories_) {
      for (const RecoveredShard& shard : directory.shards) {
        if (!shard.is_current) shard.image->table->get_witness().clear_proofs();
      }
    }
    choose_node_record();
    choose_generation();
    list_volumes();
    // A crash must not leave the remaining directories of a new node looking like failed ones.
    if (is_new_node_ && directories_.size() > 1) {
      TRY(run_step(
          [this](auto& directory) { return allow_formatting(disk_, directory.options.path); }));
    }
    // A directory exists before any other lists it.
    TRY(run_step([this](auto& directory) { return format_if_empty(directory); }));
    // The generation is durable before a witness exists that could prove the next boot.
    TRY(run_step([this](auto& directory) { return recover_node_record(directory); }));
    confirm_generation();
    TRY(run_step([this](auto& directory) { return update_node_record(directory); }));
    TRY(run_step([this](auto& directory) { return remove_resumed_markers(disk_, directory); }));
    SupersededReplicas superseded = find_superseded_replicas(directories_);
    return run_step([&](DataDirectory& directory) -> Result<> {
      if (directory.is_empty) return {};
      TRY(remove_superseded_replicas(disk_, directory, superseded[directory.options.path]));
      for (RecoveredShard& shard : directory.shards) TRY(start_shard(loop_, shard));
      TRY(remove_unused_overflow_markers(disk_, directory.options.path));
      return disk_.sync_directory(directory.options.path);
    });
  }

 private:
  Result<> run_step(absl::FunctionRef<Result<>(DataDirectory&)> step) {
    for (DataDirectory& directory : directories_) {
      Result<> result = step(directory);
      if (result) continue;
      failed_path_ = directory.options.path;
      if (result.error().code != ErrorCode::kNoSpace) return result;
      for (const RecoveredShard& shard : directory.shards)
        release_reserve(disk_, shard.image->path, directory.options.storage.kept_reserve_size / 2);
      return result;
    }
    return {};
  }

  // A node that may have forgotten a replica must not derive its founding incarnation again.
  bool needs_new_disk_id() const {
    std::map<std::uint64_t, VolumeRecord> absent_volumes = node_.volumes.records;
    for (const DataDirectory& directory : directories_) {
      if (directory.is_empty) continue;
      if (directory.is_restored || directory.may_have_retired_id ||
          has_unknown_replica(directory) || directory.node.disk_id != node_.disk_id)
        return true;
      absent_volumes.erase(directory.node.directory_id);
    }
    return !absent_volumes.empty();
  }

  void choose_node_record() {
    const DirectoryOptions& options = directories_.front().options;
    if (is_new_node_) {
      const FormatVersion level = options.support.versions.min;
      node_ = {.node_id = options.node_id,
               .disk_id = generate_disk_id(loop_),
               .shard_count = options.shard_count,
               .format_level = level,
               .format_floor = level,
               .support = limit_support(options.support, level)};
    } else if (needs_new_disk_id()) {
      node_.disk_id = generate_disk_id(loop_);
      // No arbiter compares the generations of two DiskIds.
      for (DataDirectory& directory : directories_) {
        for (RecoveredShard& shard : directory.shards) {
          for (RecoveredReplica& replica : shard.replicas) replica.has_saved_proof = false;
        }
      }
      log_warning("event=disk_id_replaced disk_id={:#x} is_restored={}", node_.disk_id,
                  std::ranges::any_of(directories_, &DataDirectory::is_restored));
    }
    for (DataDirectory& directory : directories_) {
      if (directory.is_empty) {
        directory.node = {.directory_id = loop_.generate_random(),
                          .shard_count = node_.shard_count};
      } else if (directory.node.format_floor > node_.format_floor) {
        // It has missed a revert. The node lowers the floor again once its files are converted.
        node_.format_floor = directory.node.format_floor;
        node_.support = directory.node.support;
      }
    }
  }

  void choose_generation() {
    for (const DataDirectory& directory : directories_)
      generation_ = std::max(generation_, get_disk_generation(directory));
    if (!is_new_node_ && std::ranges::none_of(directories_, &DataDirectory::has_proof))
      generation_ = make_next_generation(generation_, loop_.generate_random());
  }

  void list_volumes() {
    const VolumeList previous = std::exchange(node_.volumes, {});
    if (directories_.size() == 1) return;
    for (const DataDirectory& directory : directories_) {
      const auto known = previous.records.find(directory.node.directory_id);
      node_.volumes.records[directory.node.directory_id] = {
          .boot_count =
              known != previous.records.end() ? known->second.boot_count : std::uint16_t{},
          .is_stale = directory.files != directories_.front().files};
    }
    node_.volumes.revision = previous.revision + (node_.volumes.records != previous.records);
  }

  // Every directory has the generation now, so one that lacks it later was rolled back.
  void confirm_generation() {
    const auto boot_count = static_cast<std::uint16_t>(get_boot_count(generation_));
    for (auto& [id, volume] : node_.volumes.records) {
      if (std::exchange(volume.boot_count, boot_count) != boot_count) ++node_.volumes.revision;
    }
  }

  // Returns whether the record of directory has changed.
  bool apply_node_record(DataDirectory& directory) const {
    NodeRecord record = node_;
    record.directory_id = directory.node.directory_id;
    record.shard_count = directory.node.shard_count;
    record.restore_count = directory.node.restore_count;
    const bool has_new_generation = get_disk_generation(directory) != generation_;
    set_disk_generation(directory, generation_);
    return std::exchange(directory.node, record) != record || has_new_generation;
  }

  Result<> update_node_record(DataDirectory& directory) const {
    if (!apply_node_record(directory)) return {};
    TRY(write_node_record(directory));
    return disk_.sync_directory(directory.options.path);
  }

  Result<> format_if_empty(DataDirectory& directory) const {
    if (!directory.is_empty) return {};
    apply_node_record(directory);
    return format_directory(loop_, directory);
  }

  Result<> recover_node_record(DataDirectory& directory) const {
    if (directory.is_empty) return {};
    for (const std::string& finding : directory.findings)
      log_warning("event=storage_damage_found finding={:?}", finding);
    TRY(directory.node_table->repair_copies(disk_));
    return update_node_record(directory);
  }

  io::EventLoop& loop_;
  io::Disk& disk_;
  std::span<DataDirectory> directories_;
  std::string& failed_path_;
  const bool is_new_node_ = directories_.front().is_empty;
  // The fields that all directories share.
  NodeRecord node_ = directories_.front().node;
  DiskGeneration generation_;
};

}  // namespace

Result<> start_directories(io::EventLoop& loop, std::span<DataDirectory> directories,
                           std::string& failed_path) {
  for (const DataDirectory& directory : directories)
    CHECK(directory.lock, "path={} was inspected without its lock", directory.options.path);
  return DirectoryStarter(loop, directories, failed_path).start_all();
}

Result<> start_directory(io::EventLoop& loop, DataDirectory& directory) {
  std::string failed_path;
  return start_directories(loop, {&directory, 1}, failed_path);
}

}  // namespace vrlog::storage
