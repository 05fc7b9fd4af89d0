#include "node/freshness/boot_positions.h"

#include "base/log.h"
#include "control/agent.h"
#include "node/freshness/stored_volume_positions.h"
#include "storage/files.h"
#include "storage/space_reserve.h"

namespace vrlog::node {
namespace {

using Positions = BootPositions::Positions;

// Its content is a list of integers: the positions, and then get_validity_checksum.
constexpr const char* kFileName = "boot-positions";

// After an interrupted change of shard_count, only the shards that all directories have can be
// compared.
Positions sum_positions(std::span<const storage::DataDirectory> directories) {
  Positions positions(directories.front().shards.size());
  for (const storage::DataDirectory& directory : directories) {
    // It is not formatted yet.
    if (directory.shards.empty()) continue;
    positions.resize(std::min(positions.size(), directory.shards.size()));
    for (std::size_t index = 0; index < positions.size(); ++index)
      positions[index] += directory.shards[index].wal_position;
  }
  return positions;
}

// The file is void for another DiskId, which has other disks. It is also void once the metadata has
// changed: releases before 1.5.0 register without removing it.
std::uint64_t get_validity_checksum(const storage::DataDirectory& directory) {
  const auto file = directory.files.find(std::string(control::kMetadataFileName));
  return compute_checksum(file == directory.files.end() ? Buffer() : file->second.content,
                          Checksum{directory.node.disk_id.value})
      .value;
}

Positions read_positions(const storage::DataDirectory& directory) {
  const auto file = directory.files.find(kFileName);
  if (file == directory.files.end()) return {};
  Positions positions =
      format::decode_value<Positions>(file->second.content, format::kFormat1).value_or(Positions());
  if (positions.empty() || positions.back() != get_validity_checksum(directory)) return {};
  positions.pop_back();
  return positions;
}

Positions list_positions(const storage::DataDirectory& directory) {
  Positions positions;
  for (const storage::RecoveredShard& shard : directory.shards)
    positions.push_back(shard.wal_position);
  return positions;
}

bool will_raise_positions(const storage::DataDirectory& directory) {
  return directory.is_empty || directory.node.shard_count != directory.options.shard_count;
}

}  // namespace

// A boot that loses a volume inspects the others again, after it has written to them.
control::VolumeReport& BootPositions::record_volume(const storage::DataDirectory& directory) {
  const std::uint64_t id = directory.node.directory_id;
  const auto known = std::ranges::find(volumes_, id, &control::VolumeReport::directory_id);
  control::VolumeReport& volume =
      known != volumes_.end()
          ? *known
          : volumes_.emplace_back(control::VolumeReport{
                .directory_id = id, .boot_positions = list_positions(directory)});
  volume.is_restored |= directory.is_restored || directory.has_pending_restore;
  return volume;
}

void BootPositions::record_positions(io::Disk& disk,
                                     std::span<storage::DataDirectory> directories) {
  const storage::DataDirectory& first = directories.front();
  initial_positions_ = sum_positions(directories);
  for (const storage::DataDirectory& directory : directories) {
    if (directory.is_empty) continue;
    control::VolumeReport& volume = record_volume(directory);
    if (!volume.is_restored && pin_volume_positions(disk, directory, first, volume.boot_positions))
      pinned_volume_ids_.insert(volume.directory_id);
  }
  if (!read_positions(first).empty() || first.is_empty || first.has_proof() ||
      std::ranges::none_of(directories, will_raise_positions))
    return;
  Positions values = initial_positions_;
  values.push_back(get_validity_checksum(first));
  const storage::VersionedContent file{format::encode_value(values, format::kFormat1),
                                       first.node.format_level};
  const Buffer frame =
      format::encode_frame(storage::NodeFile{kFileName, file.content}, file.version);
  for (storage::DataDirectory& directory : directories) {
    if (directory.is_empty) continue;
    directory.files[kFileName] = file;
    // A full disk must still be able to add another. This process has the positions in memory.
    const Result<> written = storage::replace_node_file(
        disk, directory.options.path, kFileName + std::string(storage::kNodeFileSuffix), frame);
    if (!written)
      log_warning("event=boot_positions_not_stored reason={:?}", written.error().message);
  }
}

void BootPositions::finish_boot(std::span<const storage::DataDirectory> directories) {
  has_file_ = directories.front().files.contains(kFileName);
  positions_ = read_positions(directories.front());
  is_pinned_ = !positions_.empty();
  if (!is_pinned_) positions_ = sum_positions(directories);
  std::vector<control::VolumeReport> started_volumes;
  for (const storage::DataDirectory& directory : directories) {
    control::VolumeReport& volume = started_volumes.emplace_back(record_volume(directory));
    volume.restore_count = directory.node.restore_count;
    volume.positions = list_positions(directory);
  }
  volumes_ = std::move(started_volumes);
}

void BootPositions::adopt_file(const storage::DataDirectory& directory,
                               storage::MirroredNodeStore& store) {
  if (const auto file = directory.files.find(kFileName); file != directory.files.end())
    store.adopt_unversioned_file(kFileName, file->second);
}

void BootPositions::apply_pinned_positions(control::NodeReport& report) const {
  if (is_pinned_) report.wal_positions = positions_;
  for (control::VolumeReport& volume : report.volumes) {
    if (pinned_volume_ids_.contains(volume.directory_id) && !volume.is_restored)
      volume.positions = volume.boot_positions;
  }
}

void BootPositions::release_positions(storage::MirroredNodeStore& store) {
  // The stored positions of a volume stay valid until it has that metadata itself.
  std::erase_if(pinned_volume_ids_, [&](std::uint64_t id) { return store.is_volume_current(id); });
  if (!has_file_ || std::exchange(is_released_, true)) return;
  store.remove_file(kFileName, [this] { is_pinned_ = has_file_ = false; });
}

}  // namespace vrlog::node
