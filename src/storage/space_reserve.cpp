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

void release_reserve(io::Disk& disk, const std::string& shard_path) {
  const std::string path = shard_path + "/reserve";
  // remove_path alone may free the bytes gradually.
  if (const auto file = disk.open_file(path, {.is_writable = true}))
    std::ignore = (*file)->set_size(0);
  std::ignore = disk.remove_path(path);
  std::ignore = remove_tree(disk, get_inode_reserve_path(shard_path));
}

Result<> replace_node_file(io::Disk& disk, const std::string& data_path, const std::string& name,
                           Bytes bytes) {
  const std::string reserve_path = get_inode_reserve_path(get_shard_path(data_path, 0)) + "-node";
  Result<> result = replace_file(disk, data_path, name, bytes);
  if (!result && result.error().code == ErrorCode::kNoSpace) {
    const auto names = disk.list_directory(reserve_path);
    if (names && !names->empty() &&
        disk.rename_path(fmt::format("{}/{}", reserve_path, names->back()),
                         fmt::format("{}/{}{}", data_path, name, kTemporarySuffix))) {
      result = replace_file(disk, data_path, name, bytes);
    }
  }
  // This takes the inode of the replaced file.
  if (const auto space = disk.get_space(data_path))
    std::ignore = fill_inode_reserve(disk, reserve_path, *space);
  return result;
}

}  // namespace vrlog::storage
