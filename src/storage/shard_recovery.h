#pragma once

#include "storage/checkpoint_log_file.h"
#include "storage/data_directory.h"
#include "storage/record_table.h"
#include "storage/wal_overflow_file.h"

namespace vrlog::storage {

struct ReplicaImage {
  // 0 for a directory that no slot names, until start_shard assigns one.
  std::uint32_t slot = 0;
  // Absent for a tombstone and for a lost slot.
  std::optional<ReplicaRecord> record;
  bool is_removed = false;
  // The slot differs from this image.
  bool is_changed = false;
  bool has_directories = false;
  // The head is unknown only because this boot found last writes that a power loss can have torn.
  bool is_only_torn = false;
  // An earlier process has made the names of the directories durable.
  bool is_directory_synced = false;
  StoredCheckpoint checkpoint;
  std::vector<SharedPart> orphaned_parts;
  std::vector<std::string> obsolete_files;
};

struct ShardImage {
  std::string path;
  StorageOptions options;
  FormatVersion format_level;
  std::uint32_t shard_count = 0;
  std::uint64_t directory_id = 0;
  std::shared_ptr<io::DirectoryLock> lock;

  std::shared_ptr<RecordTable> table;
  ShardRecord record;
  std::map<GroupId, ReplicaImage> replicas;
  std::set<std::uint32_t> free_slots;
  // The slots without two equal copies.
  std::vector<std::uint32_t> lost_slots;

  LogFiles log_files;
  WalScan scan;
  Buffer commit_hints;
  std::vector<ScannedOverflowFile> overflow_files;
  std::shared_ptr<io::File> wal_file;
  std::shared_ptr<io::File> wal_end_file;
  bool has_wal_copies = false;
  // The tail is unknown, so the ring is formatted again.
  bool needs_new_wal = false;
  // The files are a copy or an old state, or the shard's record is lost.
  bool is_restored = false;
  // A lost slot may have held a replica whose group is unknown.
  bool has_unknown_replica = false;
  // Why no replica can be fresh although no restore was detected, or an empty string.
  std::string unproven_reason;
};

// These are the steps of a boot that concern a whole directory. Those with a Result block.
Result<> write_node_record(DataDirectory& directory);
// The next write_node_record stores it.
void set_disk_generation(DataDirectory& directory, DiskGeneration generation);
// Writes directory.node, and its empty shards.
Result<> format_directory(io::EventLoop& loop, DataDirectory& directory);
void mark_directory_restored(DataDirectory& directory);

// Returns the image of a shard that has no files.
RecoveredShard make_empty_shard(const DataDirectory& directory, std::uint32_t shard_index);

// Reads one shard of directory, whose node record is known, and adds to directory.findings.
Result<RecoveredShard> inspect_shard(io::Disk& disk, DataDirectory& directory,
                                     std::uint32_t shard_index);

// Returns the positions that boot has found in the files, or has brought them to.
Result<ShardPositions> read_positions(io::Disk& disk, const ShardImage& image);

// Compares an inspected shard with its witness, and marks the fresh replicas or the restore.
Result<> consult_witness(io::Disk& disk, DataDirectory& directory, RecoveredShard& shard);

// Applies the node's restore_count, and fills in the states of shard.replicas.
void publish_states(RecoveredShard& shard, std::uint32_t restore_count);

// The writing phase of boot. A crash at any point leaves files from which the next boot derives at
// least the same damage.
Result<> start_shard(io::EventLoop& loop, RecoveredShard& shard);

Result<> write_shard_record(ShardImage& image, WalPhase phase);

}  // namespace vrlog::storage
