#pragma once

#include "storage/data_directory.h"
#include "storage/statistics.h"

namespace vrlog::storage {

// Numbers the append_entry calls of one ShardStore, from 1.
using WalSequence = std::uint64_t;

// No call or completion runs inside a call to the ShardStore, and each may call the ShardStore.
class ShardListener {
 public:
  virtual ~ShardListener() = default;

  // Every entry up to and including sequence is durable.
  virtual void handle_entries_durable(WalSequence sequence) = 0;
  // The group's applied entries occupy WAL space that is needed soon. The host must write a
  // checkpoint and then a state that names it. Not repeated until a newer checkpoint is durable.
  virtual void handle_checkpoint_needed(GroupId group) = 0;
  virtual void handle_disk_full_changed(bool is_full) = 0;
  // is_backlogged returned true for some group, and may now return false.
  virtual void handle_backlog_cleared() = 0;
  // A write or sync failed. The store completes nothing more, and the node must stop.
  virtual void handle_fatal_error(const Error& error) = 0;
};

// One shard's WAL, durable records and checkpoint files. Destroying it drops all completions.
class ShardStore {
 public:
  // Takes shard.image, which start_directory has prepared. It leaves shard.replicas alone.
  ShardStore(io::EventLoop& loop, RecoveredShard& shard, ShardListener& listener);
  ~ShardStore();

  // Creates the record and directories of state.group. If the group exists, it is replaced: its WAL
  // entries and pending completions are dropped, and so are its checkpoint and segments unless
  // state.checkpoint names a checkpoint. Only remove_replica and create_replica may be called for
  // the group until on_created runs.
  void create_replica(const format::DurableState& state, Task on_created);
  // Deletes the record and all files, and drops the pending state and checkpoint completions.
  void remove_replica(GroupId group, Task on_removed);
  std::string get_segment_directory(GroupId group) const;

  // Queues the entry for this iteration's write. Requires frame size <= get_max_entry_size().
  WalSequence append_entry(const format::Entry& entry);
  // Replaces the durable record once all entries appended for the group so far are durable. Any
  // field but group may change, so this can also assign a new incarnation that keeps the log.
  void write_state(const format::DurableState& state, Task on_durable);
  // Writes a checkpoint file, whose records must be synced already. It takes effect, and older ones
  // are deleted, when a state names it. While the disk has no space the write waits.
  //
  // If the ring is full, a state cannot become durable before space is freed. The store then puts a
  // checkpoint of applied entries into the last durable state by itself, so boot can find a
  // checkpoint that is ahead of the other fields.
  void write_checkpoint(GroupId group, format::EntryId entry, Offset end_offset,
                        VersionedContent content, Function<void(format::CheckpointId)> on_durable);
  // The host has applied entry, so a checkpoint would cover it. Until then the store holds each
  // entry in memory and rewrites it at the head when the ring needs its space.
  void mark_applied(const format::Entry& entry);

  // While true, the host admits no client request for the group. append_entry still works.
  bool is_backlogged(GroupId group);
  bool is_disk_full() const;
  std::size_t get_max_entry_size() const;
  // The end of the durable writes, for heartbeats.
  WalPosition get_wal_position() const;
  const StorageStatistics& get_statistics() const;

  // Sets the version of WAL summaries and of records that belong to no group.
  void set_format_level(FormatVersion level);
  // Sets the level, and clears all that boot would read of versions above it. Fails with
  // kFailedPrecondition, naming the group, if a record, checkpoint or unapplied entry is newer.
  void purge_newer_formats(FormatVersion level, Function<void(Result<>)> on_done);
  // After NodeStore::mark_restored: every replica's durable state now reflects that restore.
  void confirm_restore(std::uint32_t restore_count);

  // Completes the started writes and records a clean stop, which shortens the next boot. Later
  // entries and states are dropped. Optional: destroying the store at any time is safe.
  void close_store(Task on_closed);
};

}  // namespace vrlog::storage
