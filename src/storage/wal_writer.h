#pragma once

#include <deque>
#include <set>

#include "storage/aligned_buffer.h"
#include "storage/options.h"
#include "storage/record_writer.h"
#include "storage/space_waiter.h"
#include "storage/wal_format.h"
#include "storage/wal_index.h"
#include "storage/wal_overlap.h"

namespace vrlog::storage {

// Numbers the appended entries of one WAL, from 1 at each boot.
using WalSequence = std::uint64_t;

// A ring that boot has prepared for writing.
struct OpenWal {
  std::shared_ptr<io::File> file;
  // See wal_end_file.h. Null if boot found no space for it.
  std::shared_ptr<io::File> end_file;
  // The end file has a copy area.
  bool has_copies = false;
  WalGeometry geometry;
  WalPosition tail = 0;
  WalPosition head = 0;
  WalWriteHeads last_write;
  // The format versions between tail and head.
  std::set<FormatVersion> versions;
};

// Group commit into the ring: the entries of one event-loop iteration share a write. A write counts
// as durable only once all earlier ones have completed, and the end file has its copy or covers it.
// The owner moves the tail.
class WalWriter {
 public:
  struct Callbacks {
    // The durable position has advanced, or is_full() has changed.
    Task on_progress;
    // After kNoSpace, the write is repeated.
    Function<void(const Error&)> on_error;
  };

  WalWriter(io::EventLoop& loop, OpenWal wal, const StorageOptions& options, RecordWriter& records,
            StorageStatistics& statistics, Callbacks callbacks);

  // Adds the entry to index when its write starts.
  WalSequence append_entry(WalEntry entry, WalIndex& index);
  // Writes an entry again. These go first, and may use the space beyond the ring's capacity.
  void relocate_entry(WalEntry entry, WalIndex& index);
  // Drops the queued entries of index.
  void discard_entries(const WalIndex& index);
  // tail is durable in the shard's record.
  void advance_tail(WalPosition tail);
  void set_format_level(FormatVersion level) { level_ = level; }
  // A small write starts no earlier than interval after the previous one, so that it has more
  // entries and less padding.
  void set_min_write_interval(Duration interval) { min_write_interval_ = interval; }
  // Writes the next marker without a delay.
  void expedite_marker();
  void stop_writing() { is_stopped_ = true; }

  const WalGeometry& get_geometry() const { return wal_.geometry; }
  WalPosition get_tail() const { return wal_.tail; }
  WalPosition get_head() const { return wal_.head; }
  WalPosition get_durable_position() const { return durable_position_; }
  WalSequence get_durable_sequence() const { return durable_sequence_; }
  std::uint64_t get_queued_size() const { return queued_size_; }
  std::size_t get_max_entry_size() const;
  bool has_queued_relocations() const { return !relocations_.empty(); }
  // Whether a summary or entry with a version outside range is queued, or stored from the tail on.
  bool has_version_outside(format::VersionRange range) const;
  // A write waits for the tail to advance.
  bool has_write_older_than(MonotonicTime time) const {
    return !writes_.empty() && writes_.front().start_time < time;
  }
  // The ring was deleted or replaced, so no boot reads what has been written to it.
  bool is_unlinked() const { return wal_.file->is_unlinked(); }
  bool is_full() const { return is_full_; }
  // Nothing will be written until an entry is appended or the tail advances.
  bool is_idle() const;

 private:
  struct QueuedEntry {
    WalEntry entry;
    WalIndex* index = nullptr;
    WalSequence sequence = 0;
  };
  using Queue = std::deque<QueuedEntry>;

  struct StartedWrite {
    WalPosition end = 0;
    WalSequence last_sequence = 0;
    // The write and its copy each have two parts if they wrap around their ring.
    int pending_part_count = 0;
    bool has_entries = false;
    bool has_copy = false;
    // Of its first entry, in the queue.
    Duration wait{};
    MonotonicTime start_time;
    AlignedBuffer buffer;
  };

  std::size_t get_max_entry_count() const;
  std::size_t get_summary_size(std::size_t head_count) const;
  void schedule_flush();
  // Starts delay_timer_ if only the interval between overlapping writes prevents it.
  bool admit_write();
  void add_to_queue(Queue& queue, QueuedEntry queued);
  // Starts delay_timer_ and returns true if the queued entries must wait for min_write_interval_.
  bool delay_flush();
  void flush_queues();
  bool write_entries(Queue& queue, std::uint64_t usable_size);
  void write_marker();
  void collect_heads(const Queue& queue, std::size_t count);
  void start_write(Queue& queue, std::size_t count);
  bool can_copy_write(std::size_t size) const;
  // Writes bytes as parts of the last write, to the ring of ring_size at ring_start in file.
  void submit_parts(const std::shared_ptr<io::File>& file, std::uint64_t ring_start,
                    std::uint64_t ring_size, const Buffer& bytes);
  AlignedBuffer take_buffer(std::size_t size);
  // Repeats the write after kNoSpace, and then passes end to handle_done.
  void write_bytes(const std::shared_ptr<io::File>& file, std::uint64_t file_position,
                   const Buffer& bytes, WalPosition end,
                   void (WalWriter::*handle_done)(WalPosition));
  void handle_part_written(WalPosition end);
  void record_completed_writes();
  void handle_end_written(WalPosition end);
  bool is_durable(const StartedWrite& write) const;
  void advance_durable_position();
  void start_marker_timer();
  void handle_marker_timeout();

  io::EventLoop& loop_;
  OpenWal wal_;
  StorageOptions options_;
  const RecordWriter& records_;
  ShardWitness& witness_;
  StorageStatistics& statistics_;
  Callbacks callbacks_;
  FormatVersion level_ = format::kFormat1;

  Queue entries_;
  Queue relocations_;
  std::uint64_t queued_size_ = 0;
  // When queued_size_ last rose from 0.
  MonotonicTime queue_start_time_;
  WalOverlapPolicy overlap_;
  std::deque<StartedWrite> writes_;
  std::vector<AlignedBuffer> spare_buffers_;
  // For each version, the last write whose summary or entries may have it.
  std::map<FormatVersion, WalPosition> last_position_by_version_;
  WalSummary summary_;
  BufferBuilder summary_frame_;
  WalSequence last_sequence_ = 0;
  WalSequence durable_sequence_ = 0;
  WalPosition durable_position_;
  // Every write below this position has completed. It is at least durable_position_.
  WalPosition completed_position_ = durable_position_;
  // The position in the last end block that was written.
  WalPosition recorded_position_ = durable_position_;
  std::uint64_t end_write_count_ = 0;
  bool is_writing_end_ = false;

  bool is_flush_scheduled_ = false;
  bool is_full_ = false;
  bool is_stopped_ = false;
  bool is_marker_due_ = false;
  bool is_marker_expedited_ = false;
  // The head when the marker timer started, or 0 while it is not running.
  WalPosition marker_timer_head_ = 0;
  std::unique_ptr<io::Timer> marker_timer_;
  Duration min_write_interval_{};
  MonotonicTime last_write_time_;
  std::unique_ptr<io::Timer> delay_timer_ = loop_.create_timer([this] { schedule_flush(); });
  SpaceWaiter space_waiter_{loop_};
  Lifetime lifetime_;
};

}  // namespace vrlog::storage
