#include "storage/move_marker.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "storage/files.h"
#include "storage/shard_recovery.h"

namespace vrlog::storage {
namespace {

constexpr std::string_view kMarkerPrefix = "moved";

std::string get_marker_path(const std::string& replica_path, const MoveMarker& marker) {
  return fmt::format("{}/{}-{}-{}-{}", replica_path, kMarkerPrefix, marker.placeholder,
                     marker.view.epoch, marker.view.view);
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
                           const MoveMarker& marker) {
  TRY(disk.open_file(get_marker_path(replica_path, marker),
                     {.is_writable = true, .should_create = true}));
  return disk.sync_directory(replica_path);
}

Result<> remove_move_marker(io::Disk& disk, const std::string& replica_path,
                            const MoveMarker& marker) {
  TRY(remove_tree(disk, get_marker_path(replica_path, marker)));
  return disk.sync_directory(replica_path);
}

std::optional<MoveMarker> parse_move_marker(std::string_view file_name) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(file_name), '-');
  MoveMarker marker;
  const bool is_marker = parts.size() == 4 && parts[0] == kMarkerPrefix &&
                         absl::SimpleAtoi(parts[1], &marker.placeholder.value) &&
                         absl::SimpleAtoi(parts[2], &marker.view.epoch.value) &&
                         absl::SimpleAtoi(parts[3], &marker.view.view.value);
  return is_marker ? std::optional(marker) : std::nullopt;
}

void resume_unfinished_moves(std::span<DataDirectory> directories) {
  for (DataDirectory& directory : directories) {
    for (RecoveredShard& shard : directory.shards) {
      for (RecoveredReplica& replica : shard.replicas) {
        if (!replica.move_marker) continue;
        const bool has_run_since =
            replica.move_marker->view <
            format::EpochView{replica.state->membership.epoch, replica.state->view};
        replica.is_moved =
            !has_run_since && std::ranges::none_of(directories, [&](const DataDirectory& other) {
              return has_incarnation(other, replica.group, replica.move_marker->placeholder);
            });
      }
    }
  }
}

Result<> remove_resumed_markers(io::Disk& disk, const DataDirectory& directory) {
  for (const RecoveredShard& shard : directory.shards) {
    for (const RecoveredReplica& replica : shard.replicas) {
      if (!replica.move_marker || replica.is_moved) continue;
      TRY(remove_move_marker(disk, get_replica_path(shard.image->path, replica.group),
                             *replica.move_marker));
    }
  }
  return {};
}

}  // namespace vrlog::storage
