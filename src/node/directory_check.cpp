#include "node/directory_check.h"

#include "node/replica/messages.h"
#include "partition/partition.h"

namespace vrlog::node {
namespace {

Result<> check_checkpoint(GroupId group, const storage::VersionedContent& checkpoint) {
  const auto snapshot =
      TRY(format::decode_value<ReplicaSnapshot>(checkpoint.content, checkpoint.version));
  if (group.topic >= kFirstUserTopic) {
    TRY(partition::check_snapshot(snapshot.machine_state, snapshot.protocol_state.format_version));
  }
  return {};
}

}  // namespace

Result<> check_checkpoints(const storage::DataDirectory& directory) {
  for (const storage::RecoveredShard& shard : directory.shards) {
    for (const storage::RecoveredReplica& replica : shard.replicas) {
      if (!replica.checkpoint) continue;
      const Result<> result = check_checkpoint(replica.group, *replica.checkpoint);
      if (result) continue;
      const bool is_version = result.error().code == ErrorCode::kUnsupportedVersion;
      return make_error(is_version ? ErrorCode::kUnsupportedVersion : ErrorCode::kRefused,
                        "the checkpoint of group {} in {:?} is intact, but this build cannot load "
                        "it: {}; start the release that wrote it",
                        replica.group, directory.options.path, result.error().message);
    }
  }
  return {};
}

}  // namespace vrlog::node
