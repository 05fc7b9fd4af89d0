#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/checkpoint_log_file.h"

namespace vrlog::storage {

// What boot reads of a checkpoint log. A damaged frame costs only the checkpoints that name it.
class CheckpointLogScan {
 public:
  // Blocks, and changes no byte.
  Result<> read_files(io::Disk& disk, const std::string& shard_path, format::VersionRange versions,
                      ReadErrors& errors);

  const LogFiles& get_files() const { return files_; }
  // The refusal for an intact frame of an unreadable version, which may be a missing part.
  const std::optional<Error>& get_version_error() const { return version_error_; }
  bool has_checkpoint(GroupId group, const format::CheckpointId& id) const {
    return find_part(group, complement_checksum(id.content_checksum)) != nullptr;
  }
  // Fills in the parts of stored.id. A missing root or link is kCorruption. A missing run is
  // returned without batches, unless an unreadable block may hold it.
  Result<RecoveredCheckpoint> open_checkpoint(GroupId group, StoredCheckpoint& stored) const;
  // Also retains the files that may hold an unreadable part of group.
  std::vector<SharedPart> retain_all_parts(GroupId group) const;
  std::vector<Buffer> copy_all_contents(GroupId group) const;

 private:
  struct ScannedPart {
    Checksum checksum;
    FormatVersion version;
    Buffer content;
    std::uint64_t file_number = 0;
    std::uint64_t position = 0;
    std::uint64_t frame_size = 0;
  };

  void scan_file(const Buffer& bytes, std::uint64_t number, const std::string& path,
                 format::VersionRange versions);
  const ScannedPart* find_part(GroupId group, Checksum checksum) const;
  Result<const ScannedPart*> get_part(GroupId group, Checksum checksum) const;
  SharedPart retain_part(GroupId group, const ScannedPart& scanned) const;

  LogFiles files_;
  std::vector<std::shared_ptr<LogFile>> unreadable_files_;
  // In log order.
  absl::flat_hash_map<GroupId, std::vector<ScannedPart>> parts_;
  std::optional<Error> version_error_;
};

}  // namespace vrlog::storage
