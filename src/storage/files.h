#pragma once

#include <optional>
#include <string>

#include "io/disk.h"
#include "storage/read_errors.h"
#include "storage/records.h"

// The names in a data directory, and blocking file operations on them.
namespace vrlog::storage {

inline constexpr std::string_view kCheckpointPrefix = "checkpoint-";
// In a replica's directory: the incomplete segment files of a move between disks.
inline constexpr std::string_view kIncomingName = "incoming";
inline constexpr std::string_view kNodeFileSuffix = ".frame";
inline constexpr std::string_view kTemporarySuffix = ".tmp";
inline constexpr io::OpenOptions kDirectWriteOptions{
    .is_writable = true, .should_create = true, .is_direct = true, .is_synchronous = true};

std::string get_shard_path(const std::string& data_path, std::uint32_t shard_index);
std::string get_wal_path(const std::string& shard_path);
std::string get_replica_path(const std::string& shard_path, GroupId group);
std::string get_segment_path(const std::string& replica_path);
std::string get_checkpoint_name(const format::CheckpointId& checkpoint);
// Returns the group whose replica directory has this name.
std::optional<GroupId> parse_replica_name(const std::string& name);

// Opens a file for direct reads. Returns null if it is missing.
Result<std::unique_ptr<io::File>> open_direct_reader(io::Disk& disk, const std::string& path);
// Fills output from file, which is at path and may be null. Bytes beyond its end are zeros. An
// unreadable block is added to errors and filled with kUnreadableByte. Returns kIo once errors has
// more blocks than a usable device has bad ones.
Result<> read_blocks(io::File* file, const std::string& path, std::uint64_t position,
                     MutableBytes output, ReadErrors& errors);

Result<Buffer> read_file(io::Disk& disk, const std::string& path);
// Like read_blocks, for a whole file. A missing file is empty. It bypasses the page cache, which
// keeps the pages of a failed sync although the device lacks them.
Result<Buffer> read_file_from_device(io::Disk& disk, const std::string& path, ReadErrors& errors);
// The same for a caller that only writes another copy of what it finds unreadable.
Result<Buffer> read_file_for_scrub(io::Disk& disk, const std::string& path);
// A missing directory is empty.
Result<std::vector<std::string>> list_names(io::Disk& disk, const std::string& directory);
// Reads the first frame of a file. The error names path.
Result<format::Frame> read_frame_file(io::Disk& disk, const std::string& path,
                                      format::VersionRange readable_versions);
// The same with read_file_from_device. A missing or unreadable frame is kCorruption.
Result<format::Frame> read_frame_from_device(io::Disk& disk, const std::string& path,
                                             format::VersionRange readable_versions,
                                             ReadErrors& errors);
// After a crash, the file has either its previous content or all of bytes.
Result<> replace_file(io::Disk& disk, const std::string& directory, const std::string& name,
                      Bytes bytes);

// These do not sync the parent directory.
Result<> ensure_directory(io::Disk& disk, const std::string& path);
Result<> ensure_replica_directories(io::Disk& disk, const std::string& replica_path);
// Removes a file, or a directory with its content. A missing path is no error.
Result<> remove_tree(io::Disk& disk, const std::string& path);

// The refusal for an intact frame in path that this build cannot decode.
tl::unexpected<Error> make_version_error(const std::string& path, const Error& cause);

// Decodes the frame at the start of bytes, and stores its envelope. Returns nullopt for damage. An
// intact frame that does not decode is never damage: it fails with kUnsupportedVersion.
template <typename Value>
Result<std::optional<Value>> decode_stored_frame(const Buffer& bytes, const std::string& path,
                                                 format::VersionRange readable_versions,
                                                 format::Envelope& envelope) {
  const Result<format::Frame> frame = format::parse_frame(bytes, readable_versions);
  if (!frame && frame.error().code == ErrorCode::kCorruption) return std::nullopt;
  Result<Value> value = frame.and_then(format::decode_frame<Value>);
  if (!value) return make_version_error(path, value.error());
  envelope = frame->envelope;
  return *std::move(value);
}

}  // namespace vrlog::storage
