#include "storage/files.h"

#include <absl/strings/numbers.h>

#include "base/probe.h"
#include "storage/aligned_buffer.h"

namespace vrlog::storage {
namespace {

Result<format::Frame> parse_file_frame(const Result<Buffer>& content, const std::string& path,
                                       format::VersionRange readable_versions) {
  Result<format::Frame> frame = content.and_then(
      [&](const Buffer& bytes) { return format::parse_frame(bytes, readable_versions); });
  if (!frame) return make_error(frame.error().code, "file={}: {}", path, frame.error().message);
  return frame;
}

}  // namespace

std::string get_shard_path(const std::string& data_path, std::uint32_t shard_index) {
  return fmt::format("{}/shard-{}", data_path, shard_index);
}

std::string get_wal_path(const std::string& shard_path) { return shard_path + "/wal"; }

std::string get_replica_path(const std::string& shard_path, GroupId group) {
  return fmt::format("{}/{}", shard_path, group);
}

std::string get_segment_path(const std::string& replica_path) { return replica_path + "/segments"; }

std::string get_checkpoint_name(const format::CheckpointId& checkpoint) {
  return fmt::format("{}{}-{:016x}", kCheckpointPrefix, checkpoint.entry.op,
                     checkpoint.content_checksum);
}

std::optional<GroupId> parse_replica_name(const std::string& name) {
  const std::size_t separator = name.find('-');
  GroupId group;
  if (!absl::SimpleAtoi(name.substr(0, separator), &group.topic.value) ||
      !absl::SimpleAtoi(name.substr(separator + 1), &group.partition) ||
      fmt::format("{}", group) != name) {
    return std::nullopt;
  }
  return group;
}

Result<std::unique_ptr<io::File>> open_direct_reader(io::Disk& disk, const std::string& path) {
  Result<std::unique_ptr<io::File>> file = disk.open_file(path, {.is_direct = true});
  if (!file && file.error().code == ErrorCode::kNotFound) return nullptr;
  return file;
}

Result<> read_blocks(io::File* file, const std::string& path, std::uint64_t position,
                     MutableBytes output, ReadErrors& errors) {
  constexpr std::size_t kMaxBadBlockCount = 32;
  const auto read_range = [&](std::size_t start, std::size_t size) {
    const MutableBytes range = output.subspan(start, size);
    Result<std::size_t> count = file == nullptr ? 0 : file->read_at(position + start, range);
    std::ranges::fill(range.subspan(count.value_or(0)), count ? 0 : kUnreadableByte);
    return count;
  };
  if (const Result<std::size_t> count = read_range(0, output.size())) {
    errors.record_read(path, position, count);
    return {};
  }
  hit_probe<"storage.read_error_isolated">();
  for (std::size_t start = 0; start < output.size(); start += io::kBlockSize) {
    const Result<std::size_t> count = read_range(start, io::kBlockSize);
    errors.record_read(path, position + start, count);
    if (!count && errors.get_block_count() > kMaxBadBlockCount) {
      return make_error(ErrorCode::kIo,
                        "{}; more than {} blocks are unreadable; replace the disk if that persists",
                        count.error().message, kMaxBadBlockCount);
    }
  }
  return {};
}

Result<Buffer> read_file(io::Disk& disk, const std::string& path) {
  const std::unique_ptr<io::File> file = TRY(disk.open_file(path, {}));
  const std::uint64_t size = TRY(file->get_size());
  if (size > UINT32_MAX) return make_error(ErrorCode::kCorruption, "size={} exceeds 4 GiB", size);
  BufferBuilder content(size);
  content.extend(size);
  content.truncate(TRY(file->read_at(0, content)));
  return content.finish();
}

Result<Buffer> read_file_from_device(io::Disk& disk, const std::string& path, ReadErrors& errors) {
  // A WAL write waits in the device for the reads before it.
  constexpr std::size_t kStepSize = 128 << 10;
  const std::unique_ptr<io::File> file = TRY(open_direct_reader(disk, path));
  const std::size_t size = file ? std::min<std::uint64_t>(TRY(file->get_size()), UINT32_MAX) : 0;
  const AlignedBuffer content((size + io::kBlockSize - 1) / io::kBlockSize * io::kBlockSize);
  for (std::size_t position = 0; position < size; position += kStepSize) {
    const MutableBytes rest = content.get_bytes().subspan(position);
    TRY(read_blocks(file.get(), path, position, rest.first(std::min(rest.size(), kStepSize)),
                    errors));
  }
  return content.share_prefix(size);
}

Result<Buffer> read_file_for_scrub(io::Disk& disk, const std::string& path) {
  ReadErrors errors;
  return read_file_from_device(disk, path, errors);
}

Result<std::vector<std::string>> list_names(io::Disk& disk, const std::string& directory) {
  Result<std::vector<std::string>> names = disk.list_directory(directory);
  if (!names && names.error().code == ErrorCode::kNotFound) return {};
  return names;
}

Result<format::Frame> read_frame_file(io::Disk& disk, const std::string& path,
                                      format::VersionRange readable_versions) {
  return parse_file_frame(read_file(disk, path), path, readable_versions);
}

Result<format::Frame> read_frame_from_device(io::Disk& disk, const std::string& path,
                                             format::VersionRange readable_versions,
                                             ReadErrors& errors) {
  const Buffer content = TRY(read_file_from_device(disk, path, errors));
  if (const Error* error = errors.find_error(path))
    return make_error(ErrorCode::kCorruption, "{}", error->message);
  if (content.empty())
    return make_error(ErrorCode::kCorruption, "file={} is missing or empty", path);
  return parse_file_frame(content, path, readable_versions);
}

Result<> replace_file(io::Disk& disk, const std::string& directory, const std::string& name,
                      Bytes bytes) {
  const std::string path = directory + '/' + name;
  const std::string temporary_path = path + std::string(kTemporarySuffix);
  const auto write_temporary_file = [&]() -> Result<> {
    const auto file =
        TRY(disk.open_file(temporary_path, {.is_writable = true, .should_create = true}));
    if (TRY(file->get_size()) > 0) TRY(file->set_size(0));
    TRY(file->write_at(0, bytes));
    return file->sync_data();
  };
  if (Result<> result = write_temporary_file(); !result) {
    (void)disk.remove_path(temporary_path);
    return result;
  }
  TRY(disk.rename_path(temporary_path, path));
  return disk.sync_directory(directory);
}

Result<> ensure_directory(io::Disk& disk, const std::string& path) {
  Result<> result = disk.create_directory(path);
  if (!result && result.error().code == ErrorCode::kAlreadyExists) return {};
  return result;
}

Result<> ensure_replica_directories(io::Disk& disk, const std::string& replica_path) {
  TRY(ensure_directory(disk, replica_path));
  return ensure_directory(disk, get_segment_path(replica_path));
}

Result<> remove_tree(io::Disk& disk, const std::string& path) {
  // A segment job that had already started can add a file while the directory is being emptied.
  constexpr int kMaxPassCount = 8;
  for (int pass = 0;; ++pass) {
    Result<> result = disk.remove_path(path);
    if (result || result.error().code == ErrorCode::kNotFound) return {};
    const Result<std::vector<std::string>> names = disk.list_directory(path);
    if (!names || pass == kMaxPassCount) return result;
    for (const std::string& name : *names) TRY(remove_tree(disk, fmt::format("{}/{}", path, name)));
  }
}

tl::unexpected<Error> make_version_error(const std::string& path, const Error& cause) {
  return make_error(ErrorCode::kUnsupportedVersion, "file={}: {}{}", path, cause.message,
                    cause.code == ErrorCode::kUnsupportedVersion
                        ? ""
                        : "; its checksum is valid, so a build with another schema wrote it; start "
                          "that build");
}

}  // namespace vrlog::storage
