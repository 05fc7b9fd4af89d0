#include "storage/space_reserve.h"

#include <bit>
#include <map>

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

// An exchange leaves the replaced file as a spare, which may be too small for the next write. Two
// large files then take turns, and the other two serve other node files.
constexpr int kSpareFileCount = 4;

std::string get_spare_path(const std::string& shard_path, int index) {
  return fmt::format("{}/reserve-file-{}", shard_path, index);
}

Result<> fill_spare_files(io::Disk& disk, const std::string& shard_path, std::uint64_t file_size) {
  constexpr std::uint64_t kMinSize = 16 << 10;
  constexpr std::uint64_t kMaxSize = 4 << 20;
  const std::uint64_t size = std::clamp(2 * std::bit_ceil(file_size), kMinSize, kMaxSize);
  for (int index = 0; index < kSpareFileCount; ++index) {
    const auto file = TRY(disk.open_file(get_spare_path(shard_path, index),
                                         {.is_writable = true, .should_create = true}));
    if (TRY(file->get_size()) < size) TRY(file->allocate_space(size));
  }
  return {};
}

// Zeros follow bytes up to the end of the file. A reader ignores what follows a frame.
Result<> overwrite_file(io::Disk& disk, const std::string& path, Bytes bytes) {
  const auto file = TRY(disk.open_file(path, {.is_writable = true}));
  std::vector<std::uint8_t> content(bytes.begin(), bytes.end());
  content.resize(std::max<std::uint64_t>(content.size(), TRY(file->get_size())));
  TRY(file->write_at(0, content));
  return file->sync_data();
}

// Replaces the existing file at data_path/name by the smallest spare that holds bytes. It neither
// allocates nor frees a block. Returns kNoSpace if it has changed nothing.
Result<> exchange_with_spare(io::Disk& disk, const std::string& data_path, const std::string& name,
                             Bytes bytes) {
  std::map<std::uint64_t, std::string> spares;
  for (int index = 0; index < kSpareFileCount; ++index) {
    const std::string path = get_spare_path(get_shard_path(data_path, 0), index);
    if (const auto file = disk.open_file(path, {})) spares[TRY((*file)->get_size())] = path;
  }
  const auto no_spare = make_error(ErrorCode::kNoSpace, "no spare file can replace {}", name);
  const auto spare = spares.lower_bound(bytes.size());
  if (spare == spares.end()) return no_spare;
  TRY(overwrite_file(disk, spare->second, bytes));
  const Result<> exchanged =
      disk.exchange_paths(spare->second, fmt::format("{}/{}", data_path, name));
  if (exchanged) TRY(disk.sync_directory(data_path));
  // No credential or newer format may stay in a spare.
  TRY(overwrite_file(disk, spare->second, {}));
  return exchanged || exchanged.error().code == ErrorCode::kIo ? exchanged : no_spare;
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
  if (lacks_space()) result = exchange_with_spare(disk, data_path, name, bytes);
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
  std::ignore = fill_spare_files(disk, shard_path, bytes.size());
  return result;
}

}  // namespace vrlog::storage
