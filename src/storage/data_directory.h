#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/disk_generation.h"
#include "io/event_loop.h"
#include "storage/checkpoint_format.h"
#include "storage/options.h"

// The boot of one data directory; volume_set.h has that of several. Both phases block:
//
//   DataDirectory directory = TRY(inspect_directory(disk, options));
//   TRY(start_directory(loop, directory));
//   NodeStore node_store(loop, directory, on_fatal_error);
//   ShardStore shard_store(shard_loop, directory.shards[index], listener);
namespace vrlog::storage {

// The name of an empty file in the source of a move between data directories. See move_marker.h.
struct MoveMarker {
  Incarnation placeholder;
  // The source's view when it was closed.
  format::EpochView view;
};

struct RecoveredReplica {
  GroupId group;
  // Includes the damage that this boot found. Absent if the durable record is lost: the replica
  // then needs create_replica with a new incarnation, and must never be founded again.
  std::optional<format::DurableState> state;
  // What state->checkpoint names. Absent for the initial state, and if it is lost.
  std::optional<RecoveredCheckpoint> checkpoint;
  // The checkpoint's file, root or a link is missing or damaged. The replica needs a state
  // transfer, or create_replica with a new incarnation.
  bool is_checkpoint_lost = false;
  // If the state or the checkpoint is lost: the intact parts of the group in the checkpoint log.
  std::vector<Buffer> orphaned_contents;
  // The valid entries above the checkpoint in WAL order, with duplicates and abandoned branches.
  std::vector<format::Entry> entries;
  // The replica was fresh in the previous process, and the files hold all of its writes.
  bool is_fresh = false;
  // It would be fresh if this boot were the only one since storage::save_witness.
  bool has_saved_proof = false;
  // Of the last storage::save_witness, also if that is void here: a snapshot can still have it.
  // Release 1.6.0 stores none.
  std::optional<WallTime> witness_save_time;
  // In the previous process, its freshness rested on an attestation alone.
  bool is_attested = false;
  // The head is unknown, and a write that the last power loss tore does not explain that.
  bool has_lost_writes = false;
  // An entry that an earlier process knew to be committed. The log need not contain it.
  format::EntryId known_commit;
  std::optional<MoveMarker> move_marker;
  // The target of that move may have run as this member, so this copy must not.
  bool is_moved = false;

  bool is_usable() const { return state && !is_checkpoint_lost && !is_moved; }
};

// What a ShardStore takes over from boot.
struct ShardImage;

struct RecoveredShard {
  // Ordered by group. The caller may move them out once start_directory has returned.
  std::vector<RecoveredReplica> replicas;
  // The head of the WAL. It is below an earlier ShardStore::get_wal_position() of the same DiskId
  // only if the disk has lost completed writes.
  WalPosition wal_position = 0;
  std::shared_ptr<ShardImage> image;
  // The witness proves that the files hold every write that any process has completed.
  bool is_current = false;

  // Whether the witness or a predecessor vouches for any of the files.
  bool has_proof() const;
};

class RecordTable;

struct DataDirectory {
  DirectoryOptions options;
  // The directory held no node. start_directory formats it and fills in node and shards.
  bool is_empty = false;
  // The directory is a copy or an old state. start_directory assigns a new DiskId.
  bool is_restored = false;
  // The node record announces a restore that the replicas do not show yet.
  bool has_pending_restore = false;
  // The node may have booted on another volume without this one, and replaced node.disk_id.
  bool may_have_retired_id = false;
  NodeRecord node;
  // Empty while node.next_shard_count is set.
  std::vector<RecoveredShard> shards;
  // The intact files of NodeStore::write_file, by name.
  std::map<std::string, VersionedContent> files;
  // One line for each damage that was found. None of them prevents a boot.
  std::vector<std::string> findings;

  std::shared_ptr<RecordTable> node_table;
  // Each store shares the lock, so it is released when this and all stores are destroyed.
  std::shared_ptr<io::DirectoryLock> lock;

  bool has_proof() const;
};

// Whether an entry of the data directory belongs to the node.
bool is_storage_name(std::string_view name);

// Reads only the node record, without the lock. Returns nullopt for an empty directory.
Result<std::optional<NodeRecord>> read_node_record(io::Disk& disk, DirectoryOptions options);

// Reads only the record table, without the lock. Returns nullopt unless the record is intact.
std::optional<ShardRecord> read_shard_record(io::Disk& disk, const DirectoryOptions& options,
                                             const NodeRecord& node, std::uint32_t shard_index);

// Returns kRefused if a shard has more than kMaxPortableSlotCount slots. It takes no lock.
Result<> check_tables_are_portable(io::Disk& disk, const DirectoryOptions& options);

// Returns the size of the WAL of the first shard that has an intact record.
std::optional<std::uint64_t> find_wal_size(io::Disk& disk, const DirectoryOptions& options,
                                           const NodeRecord& node);

// Reads everything but the segments, and changes no byte. Returns kRefused or kUnsupportedVersion,
// with the file and the next step, if this build must not use the directory.
Result<DataDirectory> inspect_directory(io::Disk& disk, const DirectoryOptions& options);

// Formats an empty directory. Otherwise makes the damage that was found durable, repairs record
// copies and erases incomplete WAL writes. Uses only the disk and the random generator of loop.
// It releases the reserves before it fails with kNoSpace, so another boot may succeed.
Result<> start_directory(io::EventLoop& loop, DataDirectory& directory);

// The same for the data directories of one node. The first one has the current node record.
// failed_path receives the path of the directory that caused the error.
Result<> start_directories(io::EventLoop& loop, std::span<DataDirectory> directories,
                           std::string& failed_path);

// start_directory starts a new generation if nothing proves any of the files current.
DiskGeneration get_disk_generation(const DataDirectory& directory);

// Lets the next boot format an empty directory although the node has data in others. Fails with
// kAlreadyExists if the directory holds a node's files.
Result<> allow_formatting(io::Disk& disk, const std::string& path);
// Undoes allow_formatting, unless a boot has begun to format the directory.
Result<> forbid_formatting(io::Disk& disk, const std::string& path);
bool is_formatting_allowed(io::Disk& disk, const std::string& path);

// Empties the directory of a node that has joined no cluster, so that any build can format it.
Result<> erase_directory(io::Disk& disk, const std::string& path);

}  // namespace vrlog::storage
