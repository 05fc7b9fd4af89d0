#pragma once

#include "storage/segment/expired_gap_finder.h"
#include "storage/segment/segment_recovery.h"
#include "storage/segment/segment_repairer.h"
#include "storage/segment/segment_trimmer.h"

namespace vrlog::storage {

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

  SegmentRecovery& get_recovery() { return recovery_; }
  SegmentRetention& get_retention() { return retention_; }
  const SegmentRetention& get_retention() const { return retention_; }
  SegmentTrimmer& get_trimmer() { return trimmer_; }
  ExpiredGapFinder& get_gap_finder() { return gap_finder_; }
  SegmentRepairer& get_repairer() { return repairer_; }
  const SegmentRepairer& get_repairer() const { return repairer_; }
  // Starts no more writes or deletions, and reports when those in flight have ended.
  void close_segments(Task on_closed);

  // Only retention raises the start, never a missing file: peers delete their records below it.
  OffsetInterval get_range() const { return {retention_.get_committed_start(), table_.get_end()}; }
  const SegmentTable& get_table() const { return table_; }
  // Includes the start, at which a repair or a trim may begin a segment.
  std::vector<Offset> list_base_offsets() const;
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
  // The same for the batches of one entry, whose memory the log may keep.
  Result<> append_entry_batches(const Buffer& batches, SegmentLayout layout);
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

  std::optional<OffsetInterval> find_damaged_range(Offset start) const {
    return damage_.find_range(start);
  }

 private:
  struct PendingRead;

  // Discards the batches from start on. Returns kInvalidArgument unless the log then ends there.
  Result<> prepare_append(Offset start);
  void handle_job_done(const Result<>& result);
  void start_read(Offset offset, PendingRead read);
  void continue_read(Offset offset, PendingRead read);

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
  SegmentParts parts_{cache_,  listener_,           table_,     writer_, damage_,
                      reader_, *maintenance_queue_, compressor_};
  SegmentRetention retention_{parts_};
  SegmentTrimmer trimmer_{parts_, retention_};
  ExpiredGapFinder gap_finder_{parts_};
  SegmentRepairer repairer_{parts_};
  DamageMarkers damage_markers_{parts_};
  SegmentRecovery recovery_{*this, parts_, retention_, damage_markers_};
  // Linked from a true result of is_backlogged until the listener is told of a change.
  mutable SpaceTrigger space_trigger_{[this] {
    if (!is_closed_) listener_.handle_backlog_change();
  }};
  bool is_measuring_files_ = false;
  bool is_closed_ = false;
};

}  // namespace vrlog::storage
