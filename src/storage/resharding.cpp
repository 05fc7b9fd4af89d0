#include "storage/resharding.h"

#include "base/log.h"
#include "base/probe.h"
#include "storage/files.h"
#include "storage/shard_recovery.h"
#include "storage/sharding.h"

namespace vrlog::storage {
namespace {

// What the old shards knew beyond their files.
struct Proofs {
  bool is_current = true;
  std::optional<std::uint64_t> founding_proof = 0;
  std::map<GroupId, RecoveredReplica> replicas;
};

Proofs collect_proofs(const DataDirectory& directory) {
  Proofs proofs;
  for (const RecoveredShard& shard : directory.shards) {
    proofs.is_current &= shard.is_current;
    proofs.founding_proof = combine_founding_proofs(
        proofs.founding_proof, shard.image->table->get_witness().get_founding_proof());
    for (const RecoveredReplica& replica : shard.replicas) {
      proofs.replicas[replica.group] = {.is_fresh = replica.is_fresh,
                                        .has_saved_proof = replica.has_saved_proof,
                                        .witness_save_time = replica.witness_save_time,
                                        .is_attested = replica.is_attested,
                                        .has_lost_writes = replica.has_lost_writes,
                                        .known_commit = replica.known_commit};
    }
  }
  return proofs;
}

void apply_proofs(const Proofs& proofs, RecoveredShard& shard) {
  ShardWitness& witness = shard.image->table->get_witness();
  shard.is_current = proofs.is_current;
  if (proofs.founding_proof) witness.set_founding_proof(*proofs.founding_proof);
  for (RecoveredReplica& replica : shard.replicas) {
    const RecoveredReplica& previous = proofs.replicas.at(replica.group);
    replica.is_fresh = previous.is_fresh;
    replica.has_saved_proof = previous.has_saved_proof;
    replica.witness_save_time = previous.witness_save_time;
    replica.is_attested = previous.is_attested;
    replica.has_lost_writes = previous.has_lost_writes;
    replica.known_commit = previous.known_commit;
    witness.record_replica(shard.image->replicas.at(replica.group).slot,
                           {replica.is_fresh ? encode_freshness(replica.state->identity.incarnation,
                                                                replica.is_attested)
                                             : Incarnation{},
                            replica.known_commit});
  }
}

// A restore over existing files leaves directories of another layout. They get such a name.
std::string make_unused_path(io::Disk& disk, const std::string& path) {
  for (int index = 1;; ++index) {
    if (std::string unused_path = fmt::format("{}.unused-{}", path, index);
        !disk.list_directory(unused_path))
      return unused_path;
  }
}

// Moves the directories of replicas and of their archives, whose names start with the group.
Result<> move_replica_directories(io::Disk& disk, const DataDirectory& directory,
                                  const std::string& shard_path) {
  for (const std::string& name : TRY(list_names(disk, shard_path))) {
    const std::optional<GroupId> group = parse_replica_name(name.substr(0, name.find('.')));
    if (!group) continue;
    const std::string target_path = get_shard_path(
        get_staging_path(directory), get_shard_index(*group, directory.node.next_shard_count));
    const std::string path = fmt::format("{}/{}", target_path, name);
    const bool is_unused =
        shard_path !=
        get_shard_path(directory.options.path, get_shard_index(*group, directory.node.shard_count));
    // An unused directory of an earlier change can have the name that this one has just assigned.
    const bool is_name_taken = name.find('.') != std::string::npos && disk.list_directory(path);
    TRY(disk.rename_path(fmt::format("{}/{}", shard_path, name),
                         is_unused || is_name_taken ? make_unused_path(disk, path) : path));
  }
  return {};
}

// It can be repeated after a crash at any point: a shard's name belongs to the old shard for as
// long as the new one is still staged.
Result<> replace_shards(io::Disk& disk, const DataDirectory& directory) {
  const std::string& path = directory.options.path;
  const std::string staging_path = get_staging_path(directory);
  const NodeRecord& node = directory.node;
  std::set<std::uint32_t> staged_indexes;
  for (std::uint32_t index = 0; index < node.next_shard_count; ++index) {
    if (!TRY(list_names(disk, get_shard_path(staging_path, index))).empty())
      staged_indexes.insert(index);
  }
  std::vector<std::string> old_paths;
  for (std::uint32_t index = 0; index < node.shard_count; ++index) {
    if (index >= node.next_shard_count || staged_indexes.contains(index))
      old_paths.push_back(get_shard_path(path, index));
  }
  for (const std::string& old_path : old_paths)
    TRY(move_replica_directories(disk, directory, old_path));
  for (const std::uint32_t index : staged_indexes)
    TRY(disk.sync_directory(get_shard_path(staging_path, index)));
  for (const std::string& old_path : old_paths) TRY(remove_tree(disk, old_path));
  for (const std::uint32_t index : staged_indexes) {
    if (const std::string shard_path = get_shard_path(path, index); disk.list_directory(shard_path))
      TRY(disk.rename_path(shard_path, make_unused_path(disk, shard_path)));
  }
  TRY(disk.sync_directory(path));
  for (const std::uint32_t index : staged_indexes)
    TRY(disk.rename_path(get_shard_path(staging_path, index), get_shard_path(path, index)));
  TRY(disk.sync_directory(path));
  return discard_staged_shards(disk, directory);
}

// Requires that no ShardWitness of the directory is open.
Result<> complete_change(io::Disk& disk, DataDirectory& directory) {
  NodeRecord& node = directory.node;
  for (std::uint32_t index = 0; index < node.next_shard_count; ++index) {
    ShardWitness witness(directory.options.volatile_memory, directory.options.path, index);
    witness.clear_proofs();
    witness.clear_replicas();
    // It can remain from an earlier shard count, and from before a restore.
    if (index >= node.shard_count) witness.invalidate_positions();
  }
  TRY(replace_shards(disk, directory));
  log_info("event=shard_count_changed path={:?} previous={} shard_count={}", directory.options.path,
           node.shard_count, node.next_shard_count);
  node.shard_count = std::exchange(node.next_shard_count, 0);
  return write_node_record(directory);
}

}  // namespace

std::string get_staging_path(const DataDirectory& directory) {
  return fmt::format("{}/{}", directory.options.path, kStagingName);
}

std::string get_superseded_marker_path(const DataDirectory& directory, std::uint32_t shard_index) {
  return get_shard_path(directory.options.path, shard_index) + "/superseded";
}

Result<> check_staged_shards(io::Disk& disk, const DataDirectory& directory) {
  for (std::uint32_t index = 0; index < directory.node.next_shard_count; ++index) {
    const std::string staged_path = get_shard_path(get_staging_path(directory), index);
    if (!TRY(list_names(disk, staged_path)).empty()) continue;
    if (!TRY(list_names(disk, get_shard_path(directory.options.path, index))).empty() &&
        !disk.open_file(get_superseded_marker_path(directory, index), {}))
      continue;
    return make_error(ErrorCode::kRefused,
                      "path={} of an unfinished change of shard_count is missing; put it back, or "
                      "empty the data directory to refill the node from its peers",
                      staged_path);
  }
  return {};
}

Result<> discard_staged_shards(io::Disk& disk, const DataDirectory& directory) {
  if (!disk.list_directory(get_staging_path(directory))) return {};
  for (std::uint32_t index = 0; index < directory.node.shard_count; ++index)
    TRY(remove_tree(disk, get_superseded_marker_path(directory, index)));
  TRY(remove_tree(disk, get_staging_path(directory)));
  return disk.sync_directory(directory.options.path);
}

Result<> commit_staged_shards(io::EventLoop& loop, DataDirectory& directory,
                              std::uint32_t shard_count) {
  hit_probe<"storage.shard_count_changed">();
  const Proofs proofs = collect_proofs(directory);
  directory.shards.clear();
  directory.node.next_shard_count = shard_count;
  TRY(write_node_record(directory));
  TRY(complete_change(loop.get_disk(), directory));
  directory.findings.clear();
  for (std::uint32_t index = 0; index < shard_count; ++index)
    directory.shards.push_back(TRY(inspect_shard(loop.get_disk(), directory, index)));
  for (RecoveredShard& shard : directory.shards) {
    // The next boot handles the damage, without the proofs.
    ShardImage& image = *shard.image;
    if (image.is_restored || !image.lost_slots.empty() || !image.scan.damaged_writes.empty()) {
      return make_error(ErrorCode::kIo, "path={} does not read back as it was written: {}",
                        image.path, fmt::to_string(fmt::join(directory.findings, "; ")));
    }
    publish_states(shard, directory.node.restore_count);
    image.unproven_reason.clear();
    TRY(start_shard(loop, shard));
    apply_proofs(proofs, shard);
  }
  return {};
}

Result<> resume_resharding(io::Disk& disk, DataDirectory& directory) {
  hit_probe<"storage.resharding_resumed">();
  TRY(directory.node_table->repair_copies(disk));
  return complete_change(disk, directory);
}

}  // namespace vrlog::storage
