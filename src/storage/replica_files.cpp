#include "storage/replica_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace vrlog::storage {
namespace {

std::string get_marker_path(const std::string& replica_path, ForkMarker marker) {
  return fmt::format("{}/fork-{}-{}", replica_path, marker.peer, marker.op);
}

std::optional<ForkMarker> parse_marker_name(const std::string& name) {
  const std::vector<absl::string_view> parts = absl::StrSplit(name, '-');
  ForkMarker marker;
  const bool is_marker = parts.size() == 3 && parts[0] == "fork" &&
                         absl::SimpleAtoi(parts[1], &marker.peer.value) &&
                         absl::SimpleAtoi(parts[2], &marker.op.value);
  return is_marker ? std::optional(marker) : std::nullopt;
}

Result<CheckpointFile> read_second_frame(io::Disk& disk, const std::string& path) {
  const std::unique_ptr<io::File> file = TRY(disk.open_file(path, {}));
  std::array<std::uint8_t, format::kEnvelopeSize> envelope{};
  TRY(file->read_at(0, envelope));
  const std::size_t position = TRY(format::parse_envelope(envelope)).get_frame_size();
  const std::size_t size = std::max<std::uint64_t>(TRY(file->get_size()), position) - position;
  BufferBuilder bytes(size);
  bytes.extend(size);
  bytes.truncate(TRY(file->read_at(position, bytes)));
  return format::parse_frame(bytes.finish()).and_then(format::decode_frame<CheckpointFile>);
}

}  // namespace

std::string get_parent_path(const std::string& path) { return path.substr(0, path.rfind('/')); }

Buffer encode_checkpoint_file(const CheckpointFile& checkpoint, FormatVersion version,
                              const Buffer& annex) {
  if (annex.empty()) return format::encode_frame(checkpoint, version);
  const CheckpointFile second{checkpoint.group, checkpoint.id, annex};
  BufferBuilder bytes((2 * format::kEnvelopeSize) + format::get_encoded_size(checkpoint, version) +
                      format::get_encoded_size(second, version));
  format::append_frame(bytes, checkpoint, version);
  format::append_frame(bytes, second, version);
  return bytes.finish();
}

Result<Buffer> read_checkpoint_annex(io::Disk& disk, const std::string& replica_path,
                                     const format::CheckpointId& id) {
  const Result<CheckpointFile> second =
      read_second_frame(disk, replica_path + '/' + get_checkpoint_name(id));
  if (!second && second.error().code == ErrorCode::kIo) return tl::make_unexpected(second.error());
  return second && second->id == id ? second->content : Buffer();
}

Result<bool> is_checkpoint_intact(io::Disk& disk, const std::string& replica_path,
                                  const format::CheckpointId& id) {
  Buffer bytes = TRY(read_file_for_scrub(disk, replica_path + '/' + get_checkpoint_name(id)));
  do {
    const Result<format::Frame> frame = format::parse_frame(bytes, {});
    const Result<CheckpointFile> file = frame.and_then(format::decode_frame<CheckpointFile>);
    if (!file || file->id != id) return false;
    const std::size_t size = frame->envelope.get_frame_size();
    bytes = bytes.slice(size, bytes.size() - size);
  } while (!bytes.empty());
  return true;
}

Result<std::optional<ForkMarker>> read_fork_marker(io::Disk& disk,
                                                   const std::string& replica_path) {
  const std::vector<std::string> names = TRY(list_names(disk, replica_path));
  for (const std::string& name : names) {
    if (const std::optional<ForkMarker> marker = parse_marker_name(name)) return marker;
  }
  return std::nullopt;
}

Result<> write_fork_marker(io::Disk& disk, const std::string& replica_path, ForkMarker marker) {
  TRY(disk.open_file(get_marker_path(replica_path, marker),
                     {.is_writable = true, .should_create = true}));
  TRY(disk.sync_directory(replica_path));
  return disk.sync_directory(get_parent_path(replica_path));
}

Result<> remove_fork_markers(io::Disk& disk, const std::string& replica_path) {
  const std::vector<std::string> names = TRY(list_names(disk, replica_path));
  for (const std::string& name : names) {
    if (parse_marker_name(name)) TRY(disk.remove_path(fmt::format("{}/{}", replica_path, name)));
  }
  return disk.sync_directory(replica_path);
}

}  // namespace vrlog::storage
