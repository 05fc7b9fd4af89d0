#include "storage/space_reserve.h"

#include "storage/files.h"

namespace vrlog::storage {
namespace {

// A directory of empty files.
std::string get_inode_reserve_path(const std::string& shard_path) {
  return shard_path + "/reserve-inodes";
}

Result<> fill_inode_reserve(io::Disk& disk, const std::string& path, const io::DiskSpace& space) {
  const std::uint64_t inode_count = get_reserved_inode_count(space);
  if (inode_count > 0) TRY(ensure_directory(disk, path));
  for (std::uint64_t index = 0; index < inode_count; ++index) {
    TRY(disk.open_file(fmt::format("{}/{}", path, index),
                       {.is_writable = true, .should_create = true}));
  }
  return {};
}

// Returns whether the file became smaller.
Result<bool> shrink_reserve_file(io::Disk& disk, const std::string& shard_path,
                                 auto compute_new_size) {
  const auto file = TRY(disk.open_file(shard_path + "/reserve", {.is_writable = true}));
  const std::uint64_t size = TRY(file->get_size());
  if (compute_new_size(size) >= size) return false;
  TRY(file->set_size(compute_new_size(size)));
  // A file system reuses the blocks only once their release is durable.
  TRY(file->sync_data());
  return true;
}

}  // namespace

std::uint64_t get_reserved_inode_count(const io::DiskSpace& space) {
  return std::min<std::uint64_t>(space.total_inodes / 64, 16);
}

Result<> fill_reserve(io::Disk& disk, const std::string& shard_path, std::uint64_t size) {
  if (size == 0) return {};
  const auto file =
      TRY(disk.open_file(shard_path + "/reserve", {.is_writable = true, .should_create = true}));
  TRY(file->allocate_space(size));
  TRY(file->sync_data());
  return fill_inode_reserve(disk, get_inode_reserve_path(shard_path),
                            TRY(disk.get_space(shard_path)));
}

void release_reserve(io::Disk& disk, const std::string& shard_path, std::uint64_t kept_size) {
  std::ignore =
      shrink_reserve_file(disk, shard_path, [=](std::uint64_t /*size*/) { return kept_size; });
  std::ignore = remove_tree(disk, get_inode_reserve_path(shard_path));
}

bool release_reserve_step(io::Disk& disk, const std::string& shard_path) {
  static constexpr std::uint64_t kStepSize = 256 << 10;
  return shrink_reserve_file(disk, shard_path,
                             [](std::uint64_t size) { return size - std::min(size, kStepSize); })
      .value_or(false);
}

Result<> replace_node_file(io::Disk& disk, const std::string& data_path, const std::string& name,
                           Bytes bytes) {
  const std::string shard_path = get_shard_path(data_path, 0);
  const std::string reserve_path = get_inode_reserve_path(shard_path) + "-node";
  Result<> result = replace_file(disk, data_path, name, bytes);
  const auto lacks_space = [&] { return !result && result.error().code == ErrorCode::kNoSpace; };
  if (lacks_space()) {
    const auto names = disk.list_directory(reserve_path);
    if (names && !names->empty() &&
        disk.rename_path(fmt::format("{}/{}", reserve_path, names->back()),
                         fmt::format("{}/{}{}", data_path, name, kTemporarySuffix))) {
      result = replace_file(disk, data_path, name, bytes);
    }
  }
  while (lacks_space() && release_reserve_step(disk, shard_path))
    result = replace_file(disk, data_path, name, bytes);
  // This takes the inode of the replaced file.
  if (const auto space = disk.get_space(data_path))
    std::ignore = fill_inode_reserve(disk, reserve_path, *space);
  return result;
}

}  // namespace vrlog::storage
