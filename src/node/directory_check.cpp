#include "node/directory_check.h"

#include "node/freshness/peer_generations.h"
#include "partition/partition.h"
#include "replica/transfer/messages.h"
#include "storage/files.h"
#include "storage/segment/segment_file.h"
#include "vsr/protocol_entry.h"

namespace vrlog::node {
namespace {

Result<> check_replica(io::Disk& disk, const std::string& path,
                       const storage::RecoveredReplica& replica, format::VersionRange versions) {
  for (const format::Entry& entry : replica.entries) {
    if (entry.kind != format::EntryKind::kSetFormat) continue;
    TRY(vsr::parse_peer_entry(entry.frame, replica.group, versions));
  }
  replica::ReplicaSnapshot snapshot;
  if (const auto& checkpoint = replica.checkpoint) {
    snapshot = TRY(
        format::decode_value<replica::ReplicaSnapshot>(checkpoint->content, checkpoint->version));
  }
  // A replica that has lost its record or checkpoint is replaced, and its segments are deleted.
  if (replica.group.topic < kFirstUserTopic || !replica.state || replica.is_checkpoint_lost) {
    return {};
  }
  vsr::OffsetRange range;
  if (replica.checkpoint) {
    range = TRY(
        partition::check_snapshot(snapshot.machine_state, snapshot.protocol_state.format_version));
  }
  return storage::check_segment_files(disk, storage::get_segment_path(path), range.start,
                                      range.end);
}

}  // namespace

Result<> check_replicas(io::Disk& disk, const storage::DataDirectory& directory) {
  TRY(read_peer_generations(directory));
  for (std::uint32_t index = 0; index < directory.shards.size(); ++index) {
    const std::string shard_path = storage::get_shard_path(directory.options.path, index);
    for (const storage::RecoveredReplica& replica : directory.shards[index].replicas) {
      const std::string path = storage::get_replica_path(shard_path, replica.group);
      const Result<> result =
          check_replica(disk, path, replica, directory.options.support.versions);
      if (result) continue;
      const bool is_version = result.error().code == ErrorCode::kUnsupportedVersion;
      return make_error(is_version ? ErrorCode::kUnsupportedVersion : ErrorCode::kRefused,
                        "this build cannot load the replica of group {} in {:?}: {}; start the "
                        "release that wrote it",
                        replica.group, path, result.error().message);
    }
  }
  return {};
}

}  // namespace vrlog::node
