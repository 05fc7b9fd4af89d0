#include "storage/move_marker.h"

#include <absl/strings/numbers.h>

#include "storage/files.h"
#include "storage/shard_recovery.h"

namespace vrlog::storage {
namespace {

constexpr std::string_view kMarkerPrefix = "moved-";

std::string get_marker_path(const std::string& replica_path, Incarnation placeholder) {
  return fmt::format("{}/{}{}", replica_path, kMarkerPrefix, placeholder);
}

bool has_incarnation(const DataDirectory& directory, GroupId group, Incarnation incarnation) {
  return std::ranges::any_of(directory.shards, [&](const RecoveredShard& shard) {
    const auto found = std::ranges::find(shard.replicas, group, &RecoveredReplica::group);
    return found != shard.replicas.end() && found->state &&
           found->state->identity.incarnation == incarnation;
  });
}

}  // namespace

Result<> write_move_marker(io::Disk& disk, const std::string& replica_path,
                           Incarnation placeholder) {
  TRY(disk.open_file(get_marker_path(replica_path, placeholder),
                     {.is_writable = true, .should_create = true}));
  return disk.sync_directory(replica_path);
}

Result<> remove_move_marker(io::Disk& disk, const std::string& replica_path,
                            Incarnation placeholder) {
  TRY(remove_tree(disk, get_marker_path(replica_path, placeholder)));
  return disk.sync_directory(replica_path);
}

std::optional<Incarnation> parse_move_marker(std::string_view file_name) {
  Incarnation placeholder;
  const bool is_marker =
      file_name.starts_with(kMarkerPrefix) &&
      absl::SimpleAtoi(std::string(file_name.substr(kMarkerPrefix.size())), &placeholder.value);
  return is_marker ? std::optional(placeholder) : std::nullopt;
}

void resume_unfinished_moves(std::span<DataDirectory> directories) {
  for (DataDirectory& directory : directories) {
    for (RecoveredShard& shard : directory.shards) {
      for (RecoveredReplica& replica : shard.replicas) {
        if (!replica.move_placeholder) continue;
        replica.is_moved = std::ranges::none_of(directories, [&](const DataDirectory& other) {
          return has_incarnation(other, replica.group, *replica.move_placeholder);
        });
      }
    }
  }
}

Result<> remove_resumed_markers(io::Disk& disk, const DataDirectory& directory) {
  for (const RecoveredShard& shard : directory.shards) {
    for (const RecoveredReplica& replica : shard.replicas) {
      if (!replica.move_placeholder || replica.is_moved) continue;
      TRY(remove_move_marker(disk, get_replica_path(shard.image->path, replica.group),
                             *replica.move_placeholder));
    }
  }
  return {};
}

}  // namespace vrlog::storage
