#include "storage/checkpoint_log_file.h"

#include <absl/strings/numbers.h>

namespace vrlog::storage {
namespace {

std::string get_log_file_name(std::uint64_t number) {
  return fmt::format("{}{:010}", kCheckpointPrefix, number);
}

}  // namespace

void assign_part_location(const SharedPart& part, const std::shared_ptr<LogFile>& file,
                          std::uint64_t position, std::uint64_t frame_size) {
  part->leave_file();
  part->file = file;
  part->position = position;
  part->frame_size = frame_size;
  file->live_size += frame_size;
  file->newest_version = std::max(file->newest_version, part->version);
  file->parts.emplace_back(part);
}

bool LogFile::has_movable_part() const {
  if (!has_damage) return live_size > 0;
  return std::ranges::any_of(parts, [this](const std::weak_ptr<LogPart>& weak_part) {
    const SharedPart part = weak_part.lock();
    return part && part->file.get() == this && !part->is_damaged;
  });
}

bool StoredCheckpoint::has_damaged_part() const {
  return (root && root->is_damaged) || std::ranges::any_of(links, &LogPart::is_damaged) ||
         std::ranges::any_of(runs, &LogPart::is_damaged, &StoredRun::part);
}

std::string get_checkpoint_log_path(const std::string& shard_path) {
  return shard_path + "/checkpoints";
}

std::string get_log_file_path(const std::string& shard_path, std::uint64_t number) {
  return get_checkpoint_log_path(shard_path) + '/' + get_log_file_name(number);
}

Result<std::vector<std::uint64_t>> list_log_files(io::Disk& disk, const std::string& shard_path) {
  std::vector<std::uint64_t> numbers;
  const std::vector<std::string> names = TRY(list_names(disk, get_checkpoint_log_path(shard_path)));
  for (const std::string& name : names) {
    std::uint64_t number = 0;
    if (absl::SimpleAtoi(name.substr(name.find('-') + 1), &number) &&
        name == get_log_file_name(number)) {
      numbers.push_back(number);
    }
  }
  std::ranges::sort(numbers);
  return numbers;
}

Result<Buffer> read_log_file(io::Disk& disk, const std::string& path) {
  Result<Buffer> bytes = read_file(disk, path);
  return bytes ? bytes : read_file_for_scrub(disk, path);
}

Result<> append_to_log_file(io::Disk& disk, const std::string& shard_path, std::uint64_t number,
                            std::uint64_t position, Bytes bytes) {
  const std::string path = get_log_file_path(shard_path, number);
  // Each batch opens the file by name, so that none is written to a file that has been deleted.
  Result<std::unique_ptr<io::File>> opened = disk.open_file(path, {.is_writable = true});
  const bool is_missing = !opened && opened.error().code == ErrorCode::kNotFound;
  if (is_missing) {
    TRY(ensure_directory(disk, get_checkpoint_log_path(shard_path)));
    opened = disk.open_file(path, {.is_writable = true, .should_create = true});
  }
  const std::unique_ptr<io::File> file = TRY(std::move(opened));
  if (is_missing || position == 0) {
    TRY(disk.sync_directory(get_checkpoint_log_path(shard_path)));
    TRY(disk.sync_directory(shard_path));
  }
  Result<> result = file->write_at(position, bytes).and_then([&] { return file->sync_data(); });
  // This frees the space, and the next attempt relies on no page of this one.
  if (!result && result.error().code == ErrorCode::kNoSpace) (void)file->set_size(position);
  return result;
}

}  // namespace vrlog::storage
