#pragma once

#include "storage/checkpoint_store.h"
#include "storage/commit_hints.h"
#include "storage/data_directory.h"
#include "storage/wal_overflow.h"
#include "storage/wal_reclaimer.h"

namespace vrlog::storage {

// One shard's WAL, durable records and checkpoints. Destroying it drops all completions.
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
  std::string get_replica_directory(GroupId group) const {
    return get_replica_path(context_.path, group);
  }
  std::string get_segment_directory(GroupId group) const;
  // Runs work(disk, the replica's directory) in order with the group's checkpoint writes, under the
  // rules of FileQueue. It is dropped if the replica is replaced or the store is closed first.
  void submit_replica_work(GroupId group, Function<Result<>(io::Disk&, const std::string&)> work,
                           Task on_done);
  // Tells the next process about the replica, which may also be one that is being created.
  void witness_replica(GroupId group, const WitnessedReplica& replica);
  ShardWitness& get_witness() { return context_.records.get_table().get_witness(); }

  // Queues the entry for this iteration's write. Requires frame size <= get_max_entry_size().
  WalSequence append_entry(const format::Entry& entry);
  // Replaces the durable record once all entries appended for the group so far are durable. Any
  // field but group may change, so this can also assign a new incarnation that keeps the log.
  void write_state(const format::DurableState& state, Task on_durable);
  // Writes a checkpoint, whose records must be synced or carried. It takes effect, and older ones
  // are deleted, when a state names it. While the disk has no space the write waits.
  //
  // If the ring is full, a state cannot become durable before space is freed. The store then puts a
  // checkpoint of applied entries into the last durable state by itself, so boot can find a
  // checkpoint that is ahead of the other fields.
  void write_checkpoint(GroupId group, format::EntryId entry, Offset end_offset,
                        VersionedContent content, Function<void(format::CheckpointId)> on_durable,
                        CheckpointOptions options = {});
  // Whether a write_checkpoint in this iteration can name parent. If not, it must write a base.
  bool can_extend_checkpoint(GroupId group, const format::CheckpointId& parent,
                             FormatVersion version) const {
    return storage::can_extend_checkpoint(*catalog_.get_live_slot(group).live, parent, version);
  }
  // Returns nullopt if the next checkpoint cannot carry records. Otherwise returns the start and
  // end of those that the last one carries, and keeps them for the next one that has
  // CarriedRecords.
  std::optional<std::pair<Offset, Offset>> pin_carried_records(GroupId group,
                                                               FormatVersion version);
  // Follows pin_carried_records if the checkpoint will carry no records after all.
  void unpin_carried_records(GroupId group) {
    catalog_.get_live_slot(group).live->pinned_runs.clear();
  }
  // Whether the group's last checkpoint carries records.
  bool has_carried_records(GroupId group) const;
  // If not, the replica's directory holds the durable checkpoint and all of its records.
  bool is_checkpoint_in_log(GroupId group) const;
  // The host has applied entry, so a checkpoint would cover it. Until then the store holds each
  // entry in memory, and rewrites it at the head or in an overflow file when its space is needed.
  void mark_applied(const format::Entry& entry);
  // Returns an entry that is committed if the group's log contains it. See CommitHints.
  format::EntryId get_commit_hint(GroupId group) const {
    return commit_hints_.get_hint(catalog_.get_live_slot(group).index);
  }

  // These read from the device. Damaged copies of the durable records are rewritten.
  void scrub_records() {
    context_.records.scrub_slots(context_.is_closing ? 0 : context_.record.slot_count);
  }
  // Verifies up to max_size more bytes of the used WAL, or then one overflow file. Reports the
  // count, or 0 at the end of a pass. After damage, every entry is checkpointed or written again.
  void scrub_wal(std::size_t max_size, Function<void(std::size_t)> on_done);
  // The same for one more file of the checkpoint log. scrub_checkpoint reports its damage.
  void scrub_checkpoint_log(Function<void(std::size_t)> on_done) {
    checkpoints_.get_log().scrub_next_file(std::move(on_done));
  }
  // Reports whether the group's durable checkpoint is intact. If not, the host must write one.
  void scrub_checkpoint(GroupId group, Function<void(bool)> on_done) {
    checkpoints_.scrub_checkpoint(catalog_.get_live_slot(group), std::move(on_done));
  }

  // While true, the host admits no client request for the group. append_entry still works.
  bool is_backlogged(GroupId group);
  // Whether the WAL queue exceeds factor times the size at which every group is backlogged.
  bool exceeds_queue_limit(std::uint64_t factor = 1) const;
  // Whether size more bytes of entries leave a part of the ring free, or the disk has space for all
  // that the ring holds. If not, it starts to free the ring.
  bool admit_peer_entries(std::size_t size);
  // Whether group is a coordinator, the disk is full, and the rest of the ring is kept for the
  // entries that delete data. If so, it starts to free the ring.
  bool is_denied_ring_space(GroupId group);
  std::uint32_t get_shard_count() const { return shard_count_; }
  const io::DiskSpace& get_disk_space() const { return context_.space.get_space(); }
  bool is_disk_nearly_full() const { return context_.space.is_nearly_full(); }
  bool is_disk_full() const { return context_.space.is_full(); }
  // Keeps is_disk_full current while segments grow.
  void report_segment_write(std::size_t size) { context_.space.report_write(size); }
  void report_no_space(const Error& error) { context_.space.report_no_space(error); }
  const std::string& get_space_shortage() const { return context_.space.get_shortage(); }
  // Whether a durable write that started before time is incomplete.
  bool has_write_older_than(MonotonicTime time) const {
    return context_.wal.has_write_older_than(time) || context_.records.has_write_older_than(time);
  }
  // Rewrites the shard's record, so that has_write_older_than also detects a stall of an idle disk.
  void start_test_write() {
    if (!context_.is_closing) context_.write_shard_record(nullptr);
  }
  std::size_t get_max_entry_size() const { return max_entry_size_; }
  std::uint64_t get_directory_id() const { return directory_id_; }
  // Returns the groups whose durable record is below version, whether or not they run.
  std::vector<GroupId> list_states_below(FormatVersion version);
  // The end of the durable writes, for heartbeats.
  WalPosition get_wal_position() const {
    return context_.wal.get_durable_position() + context_.record.wal.discarded_size;
  }
  const StorageStatistics& get_statistics() const { return context_.statistics; }

  // Sets the version of WAL summaries and of records that belong to no group.
  void set_format_level(FormatVersion level);
  // Limits the store's level to level, and moves the WAL's tail past all present writes. Fails with
  // kFailedPrecondition, naming the group, if a record, checkpoint or unapplied entry is newer.
  void purge_newer_formats(FormatVersion level, Function<void(Result<>)> on_done);
  // Also true for the purge that repairs a damaged WAL.
  bool is_purging() const { return reclaimer_.is_purging(); }
  // No entry, replica record or checkpoint that boot would read is above this version.
  FormatVersion get_newest_version() const { return context_.newest_version; }
  // Whether boot would read a WAL summary or entry below version. A purge clears those too.
  bool has_writes_below(FormatVersion version) const {
    return has_version_outside({.min = version});
  }

  // Completes the started writes and records a clean stop, which shortens the next boot. Later
  // entries and states are dropped. Optional: destroying the store at any time is safe.
  void close_store(Task on_closed);
  // Follows close_store. Returns what would take long to destroy. Only the destructor may follow.
  std::shared_ptr<const void> take_closed_slots();

 private:
  ShardStore(io::EventLoop& loop, const std::shared_ptr<ShardImage>& image,
             ShardListener& listener);

  void submit_state(ReplicaSlot& slot, format::DurableState state, Task on_durable);
  void handle_state_durable(ReplicaSlot& slot, const format::DurableState& state);
  void adopt_checkpoint(ReplicaSlot& slot);
  void purge_checkpoint_log(FormatVersion level, Function<void(Result<>)> on_done);
  Result<> check_format_versions(FormatVersion level);
  bool has_version_outside(format::VersionRange range) const {
    return context_.wal.has_version_outside(range) || overflow_.has_version_outside(range);
  }
  bool exceeds_unapplied_limit(GroupId group);
  void handle_overflow_checked();
  void handle_wal_progress();
  void notify_backlog_cleared();
  void resume_backlogged_groups();
  void continue_closing();
  void wait_for_file_work(Task on_done);
  void verify_wal_identity();
  void handle_lost_wal();
  void repair_wal(WalPosition damaged_position);

  std::shared_ptr<io::DirectoryLock> lock_;
  StoreContext context_;
  ReplicaCatalog catalog_;
  WalReclaimer reclaimer_;
  WalOverflow overflow_;
  CheckpointStore checkpoints_;
  CommitHints commit_hints_;
  std::size_t max_entry_size_;
  std::uint32_t shard_count_;
  std::uint64_t directory_id_;
  // What the current pass of scrub_wal has not read yet.
  WalRange scrub_range_;
  std::unique_ptr<io::DiskQueue> scrub_queue_ =
      context_.loop.create_disk_queue(io::DiskPriority::kRead);
  // Each task submits a state once the sequence is durable.
  std::multimap<WalSequence, Task> waiting_states_;
  WalSequence notified_sequence_ = 0;
  // The path no longer names the open WAL. No further entry is reported as durable.
  bool is_wal_lost_ = false;
  std::set<GroupId> backlogged_groups_;
  bool is_notification_due_ = false;
  Task on_closed_;
  Lifetime lifetime_;
};

}  // namespace vrlog::storage
