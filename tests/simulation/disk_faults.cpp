#include "disk_faults.h"

#include "base/log.h"
#include "plan.h"
#include "storage/segment/block_file.h"
#include "storage/wal_end_file.h"

namespace vrlog::simulation {
namespace {

std::optional<storage::LocatedBlock> find_block(Bytes file, std::string_view text) {
  for (Bytes rest = file; const auto header = storage::parse_block_header(rest);) {
    BufferBuilder batches;
    if (header->size > rest.size() || !storage::expand_block(batches, rest)) break;
    if (to_string_view(batches).find(text) != std::string::npos)
      return storage::LocatedBlock{*header, file.size() - rest.size()};
    rest = rest.subspan(header->size);
  }
  return std::nullopt;
}

}  // namespace

environment::FileSystem& UnreliableDisk::begin_damage(std::string_view kind,
                                                      std::string_view path) {
  log_info("event=simulator_damages_disk node={} kind={} path={}", node_.get_id(), kind, path);
  node_.get_disk_observer().mark_damaged();
  node_.allow_error(ErrorCode::kRestartRequired);
  return node_.get_machine().get_file_system();
}

std::string UnreliableDisk::choose_file() {
  const environment::FileSystem& files = node_.get_machine().get_file_system();
  const auto pattern = choose_value<std::string_view>(
      random_, {"/wal", "/wal", "/wal", "/end-position", "/segments/", "/segments/", "/checkpoint",
                "/records", "/"});
  std::vector<std::string> paths = files.list_files();
  std::erase_if(paths, [&](const std::string& path) {
    return path.find(pattern) == std::string::npos || files.get_file_size(path) == 0;
  });
  return paths.empty() ? "" : random_.choose_element(paths);
}

std::uint64_t UnreliableDisk::choose_position(const std::string& path) {
  const std::uint64_t size = node_.get_machine().get_file_system().get_file_size(path);
  if (!path.ends_with("/wal")) return random_.generate_below(size);
  // Most of a ring is free space or padding, so aim at the first bytes of a recent write.
  const std::uint64_t block_count = random_.generate_below(choose_value(random_, {2, 6, 30}));
  return (node_.get_disk_observer().get_last_wal_position(path) + size -
          (block_count * io::kBlockSize) + random_.generate_below(700)) %
         size;
}

void UnreliableDisk::damage_file() {
  std::string path = choose_file();
  if (path.empty()) return;
  const std::uint64_t position = choose_position(path);
  if (random_.generate_bool(0.3)) {
    begin_damage("unreadable", path).mark_unreadable(path, position);
    return;
  }
  environment::FileSystem& files = begin_damage("bit_flip", path);
  // The copies that follow one of a record get the same damage.
  do {
    files.flip_bit(path, position, random_.generate_below(8));
    ++path.back();
  } while (files.has_path(path) && position < files.get_file_size(path));
}

void UnreliableDisk::damage_record(std::string_view text) {
  environment::FileSystem& files = begin_damage("record", text);
  for (const std::string& path : files.list_files()) {
    if (path.find("/segments/") == std::string::npos) continue;
    if (path.ends_with(".3.segment") || path.ends_with(".range")) {
      if (const auto block = find_block(files.read_file(path), text)) {
        files.flip_bit(path, block->position + random_.generate_below(block->header.size));
      }
      continue;
    }
    const std::size_t position = to_string_view(files.read_file(path)).find(text);
    if (position != std::string::npos) files.flip_bit(path, position);
  }
}

void UnreliableDisk::misplace_write() {
  begin_damage("misplaced_write", "");
  const std::uint64_t mutation_count = random_.generate_below(20);
  node_.get_machine().inject_fault_after(
      mutation_count, choose_value(random_, {environment::DiskFault::kLostWrite,
                                             environment::DiskFault::kMisdirectedWrite}));
}

void UnreliableDisk::capture_image() {
  log_info("event=simulator_captures_disk node={}", node_.get_id());
  image_ = node_.get_machine().get_file_system().capture_image();
}

void UnreliableDisk::stop_node() {
  if (random_.generate_bool(0.6)) node_.get_machine().power_off();
  node_.get_machine().kill_processes();
}

void UnreliableDisk::remove_file() {
  stop_node();
  std::string path = choose_file();
  if (path.empty()) return;
  if (random_.generate_bool()) {
    begin_damage("truncation", path).truncate_file(path, choose_position(path));
    return;
  }
  const std::string parent = path.substr(0, path.rfind('/'));
  if (parent.rfind('/') != 0 && random_.generate_bool(0.3)) path = parent;
  begin_damage("removal", path).remove_tree(path);
}

void UnreliableDisk::zero_last_wal_writes() {
  stop_node();
  environment::FileSystem& files = begin_damage("last_wal_writes", "");
  const std::vector<std::uint8_t> zeros(io::kBlockSize);
  const bool should_zero_copies = random_.generate_bool();
  for (const std::string& path : files.list_files()) {
    const std::uint64_t size = files.get_file_size(path);
    if (should_zero_copies && path.ends_with("/end-position")) {
      for (std::uint64_t start = storage::kWalCopyAreaPosition; start < size; start += zeros.size())
        files.overwrite_bytes(path, start, zeros);
    }
    if (!path.ends_with("/wal") || size < storage::kMinWalSize) continue;
    const std::uint64_t end =
        node_.get_disk_observer().get_last_wal_position(path) + size + (2 * io::kBlockSize);
    for (std::uint64_t count = random_.generate_between(2, 12); count > 0; --count)
      files.overwrite_bytes(path, (end - (count * io::kBlockSize)) % size, zeros);
  }
}

void UnreliableDisk::wipe_directory() {
  stop_node();
  begin_damage("wipe", "/");
  node_.wipe_directories();
}

std::string UnreliableDisk::choose_volume() {
  return random_.choose_element(node_.get_options().data_directories);
}

void UnreliableDisk::replace_volume() {
  stop_node();
  const std::string path = choose_volume();
  begin_damage("volume_replacement", path);
  node_.replace_volume(path);
}

Task UnreliableDisk::unmount_volume() {
  stop_node();
  const std::string path = choose_volume();
  environment::FileSystem& files = begin_damage("unmount", path);
  environment::DiskImage image = files.capture_image();
  files.wipe_directory(path);
  return [this, path, image = std::move(image)] {
    stop_node();
    node_.count_restore();
    begin_damage("mount", path).restore_directory(image, path, environment::RestoreLevel::kBlock);
  };
}

void UnreliableDisk::restore_image(environment::RestoreLevel level) {
  if (!image_) {
    capture_image();
    return;
  }
  stop_node();
  node_.count_restore();
  const char* kind = level == environment::RestoreLevel::kFile ? "file_restore" : "block_rollback";
  if (!node_.get_options().data_directories.empty() && random_.generate_bool(0.7)) {
    const std::string path = choose_volume();
    begin_damage(kind, path).restore_directory(image_, path, level);
  } else {
    begin_damage(kind, "/").restore_image(image_, level);
  }
  // An operator may restore the same backup again.
  if (random_.generate_bool(0.7)) image_ = nullptr;
}

void UnreliableDisk::restore_records() {
  stop_node();
  const environment::FileSystem& files = node_.get_machine().get_file_system();
  if (record_files_.empty()) {
    for (const std::string& path : files.list_files()) {
      if (path.find("/records-") != std::string::npos) record_files_[path] = files.read_file(path);
    }
    return;
  }
  node_.count_restore();
  for (const auto& [path, content] : std::exchange(record_files_, {})) {
    if (files.has_path(path) && files.get_file_size(path) == content.size())
      begin_damage("record_rollback", path).overwrite_bytes(path, 0, content);
  }
}

}  // namespace vrlog::simulation
