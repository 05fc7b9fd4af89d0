#pragma once

#include <map>
#include <memory>

#include "storage/checkpoint_format.h"
#include "storage/files.h"

// The files of a checkpoint log, and which of their bytes are in use.
namespace vrlog::storage {

struct LogPart;

struct LogFile {
  std::uint64_t size = 0;
  // The sum of the frame sizes of the parts that are in use.
  std::uint64_t live_size = 0;
  FormatVersion newest_version;
  // Boot could not read all of it, and missed a part. A later boot may find that part here.
  bool is_retained = false;
  // A part has been marked as damaged.
  bool has_damage = false;
  // Includes parts that have been released or moved.
  std::vector<std::weak_ptr<LogPart>> parts;

  // Whether a part in use is not known to be damaged.
  bool has_movable_part() const;
};

// By file number.
using LogFiles = std::map<std::uint64_t, std::shared_ptr<LogFile>>;

// The log keeps a part's frame for as long as this object exists.
struct LogPart {
  LogPart(GroupId part_group, Checksum part_checksum, FormatVersion part_version)
      : group(part_group), checksum(part_checksum), version(part_version) {}
  LogPart(const LogPart&) = delete;
  LogPart& operator=(const LogPart&) = delete;
  ~LogPart() { leave_file(); }

  void leave_file() {
    if (file) std::exchange(file, nullptr)->live_size -= frame_size;
  }

  GroupId group;
  Checksum checksum;
  FormatVersion version;
  // A read did not deliver the frame. It may be the last copy, so it still keeps its file.
  bool is_damaged = false;
  // Null until the frame is durable, and if boot did not find it.
  std::shared_ptr<LogFile> file;
  std::uint64_t position = 0;
  std::uint64_t frame_size = 0;
};

using SharedPart = std::shared_ptr<LogPart>;

void assign_part_location(const SharedPart& part, const std::shared_ptr<LogFile>& file,
                          std::uint64_t position, std::uint64_t frame_size);

struct StoredRun {
  Offset start;
  SharedPart part;
};

// A checkpoint that exists or is being written.
struct StoredCheckpoint {
  format::CheckpointId id;
  FormatVersion version;
  bool is_written = false;
  // Null for a file in the replica's directory, which has no links or runs either.
  SharedPart root;
  std::vector<SharedPart> links;
  std::vector<StoredRun> runs;

  bool has_damaged_part() const;
  // Whether it may rely on a file in the replica's directory.
  bool needs_directory() const {
    return !root || (runs.empty() ? id.end_offset : runs.front().start) > Offset{};
  }
};

std::string get_checkpoint_log_path(const std::string& shard_path);
std::string get_log_file_path(const std::string& shard_path, std::uint64_t number);

// The remaining functions block.

// Returns the file numbers in increasing order.
Result<std::vector<std::uint64_t>> list_log_files(io::Disk& disk, const std::string& shard_path);
// Like read_file_for_scrub, but tries the page cache first. Use it only for parts that are durable.
Result<Buffer> read_log_file(io::Disk& disk, const std::string& path);
// Writes bytes at position, which is the end of the durable bytes, and makes them and the file's
// name durable. It can be repeated after kNoSpace.
Result<> append_to_log_file(io::Disk& disk, const std::string& shard_path, std::uint64_t number,
                            std::uint64_t position, Bytes bytes);

}  // namespace vrlog::storage
