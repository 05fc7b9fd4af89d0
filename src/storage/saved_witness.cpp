#include "storage/saved_witness.h"

#include <set>

#include "base/checksum.h"
#include "format/features.h"
#include "storage/files.h"
#include "storage/shard_recovery.h"
#include "storage/volume_set.h"

namespace vrlog::storage {
namespace {

// Its content is a list of integers: the topic and partition of each fresh replica of the
// directory, kTimeKey and the time in milliseconds, and then compute_state_checksum. Any boot of
// any release makes it void.
constexpr const char* kFileName = "saved-witness";
// Release 1.6.0 takes it for a topic that it does not have.
constexpr std::uint64_t kTimeKey = UINT64_MAX;

using Integers = std::vector<std::uint64_t>;

// Covers the generation and every completed write of all directories, and replica_list.
std::uint64_t compute_state_checksum(std::span<const DataDirectory> directories,
                                     const Integers& replica_list) {
  std::map<std::uint64_t, Integers> states;
  for (const DataDirectory& directory : directories) {
    Integers& state = states[directory.node.directory_id];
    state = {directory.node.disk_id.value, directory.node.restore_count,
             get_disk_generation(directory).value};
    for (const RecoveredShard& shard : directory.shards) {
      state.push_back(shard.image->scan.head + shard.image->record.wal.discarded_size);
      for (const SlotStamp& stamp : shard.image->table->get_stamps())
        state.insert(state.end(), {stamp.sequence, stamp.checksum.value});
    }
  }
  return compute_checksum(format::encode_value(replica_list, format::kFormat1),
                          compute_checksum(format::encode_value(states, format::kFormat1)))
      .value;
}

// An attestation ends with the machine. A learner can become a member unknown to its arbiter.
bool has_lasting_proof(const RecoveredReplica& replica) {
  return replica.has_saved_proof || (replica.is_fresh && !replica.is_attested &&
                                     replica.state->membership.contains(replica.state->identity));
}

Integers list_proven_replicas(const DataDirectory& directory) {
  Integers replica_list;
  for (const RecoveredShard& shard : directory.shards) {
    for (const RecoveredReplica& replica : shard.replicas) {
      if (has_lasting_proof(replica))
        replica_list.insert(replica_list.end(),
                            {replica.group.topic.value, replica.group.partition});
    }
  }
  return replica_list;
}

// A proof that is saved again keeps its age.
WallTime find_save_time(std::span<const DataDirectory> directories, WallTime now) {
  for (const DataDirectory& directory : directories) {
    for (const RecoveredShard& shard : directory.shards) {
      for (const RecoveredReplica& replica : shard.replicas) {
        if (replica.has_saved_proof) return replica.witness_save_time.value_or(now);
      }
    }
  }
  return now;
}

}  // namespace

Result<std::size_t> save_witness(io::Disk& disk, const DirectoryOptions& options,
                                 const std::vector<std::string>& paths, WallTime now) {
  const VolumeSet volumes = TRY(inspect_volumes(disk, options, paths));
  if (!volumes.failures.empty()) return tl::make_unexpected(volumes.failures.begin()->second);
  const std::vector<DataDirectory>& directories = volumes.directories;
  if (directories.front().is_empty)
    return make_error(ErrorCode::kNotFound, "data_directory={} is empty", paths.front());
  if (!has_feature(directories.front().node.format_floor, Feature::kWitness)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a saved witness needs format version {}; run `vrlog upgrade finalize`",
                      get_first_version(Feature::kWitness));
  }
  std::vector<Integers> replica_lists;
  std::ranges::transform(directories, std::back_inserter(replica_lists), list_proven_replicas);
  if (std::ranges::all_of(replica_lists, &Integers::empty)) return 0;
  // A boot that used the witness would need no arbiter, and leave the file valid in a snapshot.
  for (const DataDirectory& directory : directories) {
    for (const RecoveredShard& shard : directory.shards)
      shard.image->table->get_witness().revoke_proofs();
  }
  const auto save_time =
      static_cast<std::uint64_t>(find_save_time(directories, now).time_since_epoch().count());
  std::size_t replica_count = 0;
  for (std::size_t index = 0; index < directories.size(); ++index) {
    Integers& content = replica_lists[index];
    replica_count += content.size() / 2;
    content.insert(content.end(), {kTimeKey, save_time});
    content.push_back(compute_state_checksum(directories, content));
    TRY(replace_file(disk, directories[index].options.path, kFileName,
                     format::encode_value(content, format::kFormat1)));
  }
  return replica_count;
}

void read_saved_witness(io::Disk& disk, std::span<DataDirectory> directories) {
  for (DataDirectory& directory : directories) {
    if (directory.is_empty) continue;
    Integers content = read_file(disk, fmt::format("{}/{}", directory.options.path, kFileName))
                           .and_then([](const Buffer& bytes) {
                             return format::decode_value<Integers>(bytes, format::kFormat1);
                           })
                           .value_or(Integers());
    if (content.size() % 2 == 0) continue;
    const std::uint64_t checksum = content.back();
    content.pop_back();
    const bool is_valid =
        !directory.has_proof() && checksum == compute_state_checksum(directories, content);
    std::optional<WallTime> save_time;
    if (!content.empty() && content[content.size() - 2] == kTimeKey)
      save_time = WallTime(std::chrono::milliseconds(content.back()));
    std::set<std::pair<std::uint64_t, std::uint64_t>> groups;
    for (std::size_t index = 0; index < content.size(); index += 2)
      groups.emplace(content[index], content[index + 1]);
    for (RecoveredShard& shard : directory.shards) {
      for (RecoveredReplica& replica : shard.replicas) {
        replica.witness_save_time = save_time;
        replica.has_saved_proof =
            is_valid && replica.state &&
            groups.contains({replica.group.topic.value, replica.group.partition});
      }
    }
  }
}

}  // namespace vrlog::storage
