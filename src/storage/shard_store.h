#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/commit_hints.h"
#include "storage/data_directory.h"
#include "storage/file_queue.h"
#include "storage/space_monitor.h"
#include "storage/wal_writer.h"

namespace vrlog::storage {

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
  // is_backlogged returned true for group, and may now return false.
  virtual void handle_backlog_cleared(GroupId group) = 0;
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
  std::string get_replica_directory(GroupId group) const { return get_replica_path(path_, group); }
  std::string get_segment_directory(GroupId group) const;
  // Runs work(disk, the replica's directory) in order with the group's checkpoint writes, under the
  // rules of FileQueue. It is dropped if the replica is replaced or the store is closed first.
  void submit_replica_work(GroupId group, Function<Result<>(io::Disk&, const std::string&)> work,
                           Task on_done);
  // Tells the next process about the replica, which may also be one that is being created.
  void witness_replica(GroupId group, const WitnessedReplica& replica);
  ShardWitness& get_witness() { return records_.get_table().get_witness(); }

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
                        VersionedContent content, Function<void(format::CheckpointId)> on_durable,
                        Buffer annex = {});
  // The host has applied entry, so a checkpoint would cover it. Until then the store holds each
  // entry in memory and rewrites it at the head when the ring needs its space.
  void mark_applied(const format::Entry& entry);
  // Returns an entry that is committed if the group's log contains it. See CommitHints.
  format::EntryId get_commit_hint(GroupId group) const {
    return commit_hints_.get_hint(slots_.at(group).index);
  }

  // These read from the device. Damaged copies of the durable records are rewritten.
  void scrub_records() { records_.scrub_slots(is_closing_ ? 0 : record_.slot_count); }
  // Verifies up to max_size more bytes of the used WAL, and reports the count, or 0 at the end of a
  // pass. After damage, every entry is checkpointed or written again.
  void scrub_wal(std::size_t max_size, Function<void(std::size_t)> on_done);
  // Reports whether the group's durable checkpoint is intact. If not, the host must write one.
  void scrub_checkpoint(GroupId group, Function<void(bool)> on_done);

  // While true, the host admits no client request for the group. append_entry still works.
  bool is_backlogged(GroupId group);
  bool is_disk_full() const { return space_.is_full(); }
  bool is_disk_nearly_full() const { return space_.is_nearly_full(); }
  // Keeps is_disk_full current while segments grow.
  void report_segment_write(std::size_t size) { space_.report_write(size); }
  void report_no_space(const Error& error) { space_.report_no_space(error); }
  const std::string& get_space_shortage() const { return space_.get_shortage(); }
  // Whether a durable write that started before time is incomplete.
  bool has_write_older_than(MonotonicTime time) const {
    return wal_.has_write_older_than(time) || records_.has_write_older_than(time);
  }
  std::size_t get_max_entry_size() const { return max_entry_size_; }
  // The end of the durable writes, for heartbeats.
  WalPosition get_wal_position() const {
    return wal_.get_durable_position() + record_.wal.discarded_size;
  }
  const StorageStatistics& get_statistics() const { return statistics_; }

  // Sets the version of WAL summaries and of records that belong to no group.
  void set_format_level(FormatVersion level);
  // Limits the store's level to level, and moves the WAL's tail past all present writes. Fails with
  // kFailedPrecondition, naming the group, if a record, checkpoint or unapplied entry is newer.
  void purge_newer_formats(FormatVersion level, Function<void(Result<>)> on_done);
  // No entry, replica record or checkpoint that boot would read is above this version.
  FormatVersion get_newest_version() const { return newest_version_; }
  // Whether boot would read a WAL summary or entry below version. A purge clears those too.
  bool has_writes_below(FormatVersion version) const {
    return wal_.has_version_outside({.min = version});
  }

  // Completes the started writes and records a clean stop, which shortens the next boot. Later
  // entries and states are dropped. Optional: destroying the store at any time is safe.
  void close_store(Task on_closed);

 private:
  // What exists only between the creation of a replica and its replacement or removal.
  struct LiveReplica {
    LiveReplica(const ReplicaRecord& record, ShardStore& store);

    // The last record that was handed to the table, and the last one that is durable.
    ReplicaRecord submitted;
    format::DurableState durable;
    WalIndex index;
    WalSequence last_sequence = 0;
    // The files that exist or are being written, oldest first.
    struct Checkpoint {
      format::CheckpointId id;
      FormatVersion version;
      bool is_written = false;
    };
    std::vector<Checkpoint> checkpoints;
    bool is_checkpoint_requested = false;
    // The head of the WAL at the last request.
    WalPosition checkpoint_request_head = 0;
    bool is_directory_synced = false;
    Lifetime lifetime;
  };

  struct LifecycleChange {
    // Absent for a removal.
    std::optional<format::DurableState> state;
    Task on_done;
  };

  struct ReplicaSlot {
    ReplicaSlot(GroupId slot_group, ShardStore& store);

    GroupId group;
    // 0 until a slot of the table is assigned.
    std::uint32_t index = 0;
    std::optional<LiveReplica> live;
    // For the replica that is being created.
    WitnessedReplica witnessed;
    // The oldest WAL position and the checkpoint files of a replica that is being replaced.
    WalPosition pinned_position = kNoWalPosition;
    std::vector<LiveReplica::Checkpoint> retained_checkpoints;
    // The first one is in progress.
    std::list<LifecycleChange> changes;
    FileQueue files;
  };

  struct Purge {
    // Absent if the purge removes damage.
    std::optional<FormatVersion> level;
    // The purge ends when the tail reaches this position.
    WalPosition position = 0;
    Function<void(Result<>)> on_done;
  };

  ShardStore(io::EventLoop& loop, const std::shared_ptr<ShardImage>& image,
             ShardListener& listener);

  // shard_store.cpp: entries, states and checkpoints.
  ReplicaSlot& get_live_slot(GroupId group);
  void submit_state(ReplicaSlot& slot, format::DurableState state, Task on_durable);
  void handle_state_durable(ReplicaSlot& slot, const format::DurableState& state);
  void delete_old_checkpoints(ReplicaSlot& slot);
  void report_checkpoint(LiveReplica& replica, Task on_durable);
  void report_batched_checkpoints();
  void write_shard_record(Task on_durable);
  // Runs task once the writes that have started are durable.
  void run_when_wal_durable(Task task);
  void handle_wal_progress();
  void notify_backlog_cleared();
  void continue_closing();
  void wait_for_file_work(Task on_done);
  void handle_overwrite_error(const Error& error);
  void handle_file_error(const Error& error);
  void handle_fatal_error(const Error& error);

  // shard_lifecycle.cpp: creating and removing replicas.
  void enqueue_change(GroupId group, LifecycleChange change);
  void retire_replica(ReplicaSlot& slot);
  void start_change(ReplicaSlot& slot);
  void finish_change(ReplicaSlot& slot);
  void delete_replica_files(ReplicaSlot& slot, bool is_removed, Task on_deleted);
  void write_initial_record(ReplicaSlot& slot);
  void assign_free_slots();

  // shard_reclaim.cpp: freeing WAL space.
  void schedule_reclaim();
  void reclaim_space();
  WalPosition find_oldest_position() const;
  void relocate_entries(WalPosition limit);
  // Requests the checkpoints that select_due_groups chooses.
  void request_checkpoints(WalPosition needed_position);
  void request_checkpoint(GroupId group);
  // Whether the head is far enough from last_reclaim_head_ for further checkpoints to be due.
  bool has_head_advanced() const;
  bool needs_space_now() const;
  // Whether the work that follows a checkpoint can wait for that of other groups.
  bool can_batch_checkpoints() const { return has_many_active_groups_ && !needs_space_now(); }
  void adopt_checkpoint(ReplicaSlot& slot);
  void advance_tail();
  void finish_purges();
  Result<> check_format_versions(FormatVersion level) const;

  // shard_scrub.cpp
  void repair_wal(WalPosition damaged_position);

  io::EventLoop& loop_;
  ShardListener& listener_;
  std::string path_;
  std::shared_ptr<io::DirectoryLock> lock_;
  FormatVersion level_;
  FormatVersion newest_version_;
  ShardRecord record_;
  StorageStatistics statistics_;
  RecordWriter records_;
  WalWriter wal_;
  SpaceMonitor space_;
  FileQueue table_growth_;
  CommitHints commit_hints_{loop_, path_};
  std::size_t max_entry_size_ = 0;
  // What the current pass of scrub_wal has not read yet.
  WalRange scrub_range_;
  std::unique_ptr<io::DiskQueue> scrub_queue_ = loop_.create_disk_queue(io::DiskPriority::kRead);

  std::uint64_t unapplied_size_ = 0;
  std::map<GroupId, ReplicaSlot> slots_;
  absl::flat_hash_map<GroupId, ReplicaSlot*> live_slots_;
  std::set<std::uint32_t> free_slots_;
  std::deque<ReplicaSlot*> unassigned_slots_;
  bool is_table_growing_ = false;
  // Each task submits a state once the sequence is durable.
  std::multimap<WalSequence, Task> waiting_states_;
  WalSequence notified_sequence_ = 0;

  // Each task runs once the WAL is durable up to the position.
  std::deque<std::pair<WalPosition, Task>> waiting_tasks_;
  bool is_tail_advancing_ = false;
  WalPosition last_reclaim_head_ = 0;
  std::size_t min_batching_group_count_;
  bool has_many_active_groups_ = false;
  std::vector<Task> batched_checkpoints_;
  std::unique_ptr<io::Timer> checkpoint_batch_timer_ =
      loop_.create_timer([this] { report_batched_checkpoints(); });
  std::deque<Purge> purges_;
  bool is_reclaim_scheduled_ = false;
  std::unique_ptr<io::Timer> reclaim_timer_ = loop_.create_timer([this] { reclaim_space(); });
  std::set<GroupId> backlogged_groups_;
  bool is_closing_ = false;
  bool has_failed_ = false;
  Task on_closed_;
  Lifetime lifetime_;
};

}  // namespace vrlog::storage
