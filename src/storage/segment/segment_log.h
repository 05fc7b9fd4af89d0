#pragma once

#include "storage/checkpoint_format.h"
#include "storage/segment/block_repair.h"
#include "storage/segment/damage_inspection.h"
#include "storage/segment/deferred_compressor.h"

namespace vrlog::storage {

class SegmentListener {
 public:
  virtual ~SegmentListener() = default;

  // A write or sync failed. The log writes nothing more.
  virtual void handle_segment_error(const Error& error) = 0;
  // is_backlogged returned true and may now return false.
  virtual void handle_backlog_change() = 0;
  // find_damaged_range has a range to report.
  virtual void handle_damage() {}
  // The log will discard no batch below this offset, except by retention.
  virtual Offset get_applied_end() const = 0;
  // Returns the oldest of the replicated layouts of range. A revert checks only those layouts.
  virtual SegmentLayout find_oldest_layout(OffsetInterval /*range*/) const {
    return kMinSegmentLayout;
  }
};

// Returns the offsets of batches, or kInvalidArgument unless they are whole and consecutive.
Result<OffsetInterval> check_batch_sequence(Bytes batches);

// The committed record batches of one replica, in segment files and in memory. Segment boundaries
// are local: replicas agree on the batches, and not necessarily on the files.
//
// Destroying the log drops its pending callbacks. Those of reads may run inside the call.
class SegmentLog {
 public:
  using ReadCallback = Function<void(Result<Buffer>)>;

  SegmentLog(GroupId group, std::string directory, SegmentCache& cache, SegmentListener& listener);

  // Lists the directory, blocking. The log then ends where its last file starts, because only a
  // checkpoint can tell how much of that file is durable.
  Result<> open_segments();
  // Takes the runs of the checkpoint that remove_unlisted_segments and adopt_checkpoint receive.
  void set_carried_runs(std::vector<RecordRun> runs) { boot_runs_ = std::move(runs); }
  // Includes the start, at which a repair may begin a segment.
  std::vector<Offset> list_base_offsets() const;
  // Precedes adopt_range. Removes the other segments between the first of base_offsets and end.
  void remove_unlisted_segments(const std::vector<Offset>& base_offsets, Offset end);
  // Declares that the files should hold range, as a checkpoint says. What they lack is damage.
  void adopt_range(OffsetInterval range);
  // The same, but at boot the carried runs replace whatever the files hold from their start on. It
  // blocks if a run is damaged.
  Result<> adopt_checkpoint(OffsetInterval range);
  // Follows adopt_checkpoint. If the checkpoint lists a segment at base_offset whose files are
  // gone, its records are repaired into a file of layout, and not into a predecessor with another
  // layout.
  void restore_lost_segment(Offset base_offset, SegmentLayout layout);
  // Follows restore_lost_segment. Reads the other segments whose files are gone, and so records
  // their damage, unless an earlier repair has stored their records in a predecessor.
  void verify_lost_segments();
  // Starts no more writes or deletions, and reports when those in flight have ended.
  void close_segments(Task on_closed);

  // Only retention raises the start, never a missing file: peers delete their records below it.
  OffsetInterval get_range() const { return {committed_start_, table_.get_end()}; }
  const SegmentTable& get_table() const { return table_; }
  std::size_t get_segment_count() const { return table_.get_segment_count(); }
  // Returns the size of the files and the unwritten batches. The first call starts measuring the
  // files that boot has found, and the result is absent until then.
  std::optional<std::uint64_t> poll_stored_size();
  bool is_out_of_space() const { return writer_.is_out_of_space(); }
  // While this is true the caller should append nothing. It is false when the disk is out of space,
  // so that retention can still be applied.
  bool is_backlogged() const;

  // batches passed check_batch_sequence, and start at or below the end. Those below the start are
  // skipped, and the others replace whatever the log holds from their first offset on.
  // A batch that would take a segment above max_segment_size starts a new one.
  Result<> append_batches(Bytes batches, SegmentLayout layout,
                          std::uint64_t max_segment_size = UINT64_MAX);
  // The same for blocks, which passed check_block_sequence, and start at or above the start. They
  // are stored unchanged, and can be read once they are written.
  Result<> append_blocks(Buffer blocks, std::uint64_t max_segment_size);
  bool can_append_blocks() const { return tail_.get_unwritten_size() == 0; }
  // Gives up the batches from end on, which no checkpoint covers. Nothing proves that they belong
  // to the replica's log: a restore over existing files leaves those of another history behind.
  void discard_batches_from(Offset end);
  // The next batch starts a new segment.
  void seal_segment() { table_.seal_segment(); }
  void write_batches(Task on_written) { writer_.write_batches(std::move(on_written)); }
  void sync_batches(Task on_synced) { writer_.sync_batches(std::move(on_synced)); }
  // Returns what a checkpoint at end must carry instead of a sync, if its predecessor has carried
  // the offsets in carried. Returns nullopt unless the unsynced batches are few, unwritten and in
  // one segment, so the write buffer bounds what a shard carries.
  std::optional<CarriedRecords> carry_batches(OffsetInterval carried, Offset end);

  // Reads the batch that contains offset, and its successors up to max_size bytes in all or up to
  // damage. Returns kNotFound outside the range, and kCorruption if the first batch is damaged.
  void read_batches(Offset offset, std::size_t max_size, ReadCallback on_done);
  // The same from range.start, but from the device, and it opens no file that starts beyond range.
  void verify_batches(OffsetInterval range, std::size_t max_size, ReadCallback on_done);
  // Like read_batches, but returns the stored blocks of layout 3 if one starts at offset.
  void read_blocks(Offset offset, std::size_t max_size, ReadCallback on_done);
  // Finds the first batch from start whose max timestamp is at least timestamp, or no bytes.
  void find_batch_by_time(Offset start, std::int64_t timestamp, ReadCallback on_done);

  // Raises the start, and the end if it is lower. Files stay until delete_segments_below.
  void advance_start(Offset start);
  // Undoes an advance_start that a faulty build made. adopt_range must follow.
  void lower_start(Offset start);
  // range is that of the current applied state. If only an expiry marker has raised the start above
  // it, the marker belongs to another history, and the offsets between them become damage.
  void drop_unconfirmed_start(OffsetInterval range);
  bool has_expired_segments() const { return table_.count_segments_below(table_.get_start()) > 0; }
  // Deletes the segments wholly below limit, which is the start in the durable checkpoint.
  void delete_segments_below(Offset limit);
  // Deletes the segments wholly below the start without waiting for a checkpoint.
  void delete_expired_segments();

  std::optional<OffsetInterval> find_damaged_range(Offset start) const {
    return damage_.find_range(start);
  }
  // Overwrites the damage that batches, which passed check_batch_sequence, cover.
  void repair_batches(Buffer batches, Function<void(Result<>)> on_done);
  // The same for the first megabytes of blocks, which passed check_block_sequence.
  void repair_from_blocks(Buffer blocks, Function<void(Result<>)> on_done);
  // The same with no peer. Returns kCorruption unless parity or a saved page restores the batch at
  // offset.
  void repair_from_parity(Offset offset, Function<void(Result<>)> on_done);
  // The same with the bytes that inspect_damage has returned for offset on several replicas.
  void repair_from_damaged_blocks(Offset offset, std::vector<Buffer> copies,
                                  Function<void(Result<>)> on_done);
  // Inspects the first damaged range from start. Fails unless its first record is beyond repair
  // without a peer. Reads then find the intact block that follows.
  void inspect_damage(Offset start, std::size_t max_size,
                      Function<void(Result<InspectedDamage>)> on_done);
  // Verifies about max_size more bytes, and reports the count, or 0 once a pass has reached limit.
  void scrub_batches(Offset limit, std::size_t max_size, Function<void(std::size_t)> on_done);
  // The offsets that the last scrub_batches found intact, and the checksum of their batches.
  const std::pair<OffsetInterval, Checksum>& get_scrub_digest() const { return scrub_digest_; }

 private:
  struct PendingRead;
  struct RepairJob;

  // Discards the batches from start on. Returns kInvalidArgument unless the log then ends there.
  Result<> prepare_append(Offset start);
  void handle_job_done(const Result<>& result);
  void remove_files_below(Offset limit);
  void remove_files(std::vector<SegmentName> names);
  void remove_expiry_markers(Offset max_offset);
  void start_read(Offset offset, PendingRead read);
  void continue_read(Offset offset, PendingRead read);
  void start_repair(SegmentReader::Location location, Buffer batches,
                    Function<void(Result<>)> on_done);
  Result<> finish_repair(Offset segment_base, OffsetInterval range, const RepairResult& result);
  // Starts a segment at the log's start, with all of its offsets damaged.
  void replace_first_segment();
  // Covers the offsets below the first file with damaged segments. Those that the checkpoint lists
  // below end keep their base offsets.
  void restore_leading_segments(Offset end);
  // range ends at the next segment or at the log's end.
  void insert_damaged_segment(OffsetInterval range);
  Result<> write_runs_to_files(std::span<const RecordRun> runs);

  SegmentCache& cache_;
  SegmentListener& listener_;
  SegmentTable table_;
  TailBuffer tail_;
  SegmentWriter writer_;
  DamageSet damage_;
  SegmentReader reader_;
  // Runs repairs and deletions, so that they delay neither writes nor reads.
  std::unique_ptr<io::DiskQueue> maintenance_queue_;
  DeferredCompressor compressor_{cache_, table_, writer_, reader_, *maintenance_queue_, listener_};
  // The highest start that retention is known to have reached. Until adopt_range, the table's start
  // is that of the first file, which is higher if an earlier file is missing.
  Offset committed_start_;
  // Only an expiry marker that boot found vouches for committed_start_.
  bool is_start_unconfirmed_ = false;
  // The segments that boot found with no data file. adopt_range learns where the last one ends.
  std::vector<Offset> missing_base_offsets_;
  // The segments that the checkpoint lists, and of which boot found no file at all.
  std::vector<Offset> lost_base_offsets_;
  // The offsets of the expiry markers on disk, in increasing order.
  std::vector<Offset> expiry_markers_;
  // From set_carried_runs until adopt_checkpoint.
  std::vector<RecordRun> boot_runs_;
  Offset scrub_offset_;
  std::pair<OffsetInterval, Checksum> scrub_digest_;
  mutable bool has_reported_backlog_ = false;
  // The segments that boot has found, until poll_stored_size starts measuring them.
  std::vector<Offset> unmeasured_base_offsets_;
  bool is_measuring_files_ = false;
  bool is_closed_ = false;
};

}  // namespace vrlog::storage
