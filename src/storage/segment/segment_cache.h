#pragma once

#include <cstdint>
#include <memory>

#include "base/permit_pool.h"
#include "io/background_job.h"
#include "storage/segment/permit_queue.h"
#include "storage/segment/read_monitor.h"
#include "storage/segment/read_scheduler.h"
#include "storage/segment/waiting_writers.h"

namespace vrlog::storage {

// Limits of one shard. The simulator lowers them to reach every path with little data.
struct SegmentOptions {
  // Memory for batches that are already in a file, and how long they stay in it.
  std::size_t tail_cache_size = std::size_t{16} << 20U;
  Duration tail_lifetime = 4s;
  // Memory for batches that are not in a file yet. Above it, the shard's logs are backlogged.
  std::size_t write_buffer_size = std::size_t{64} << 20U;
  // A log writes once it has write_size unwritten bytes. A WAL write waits in the device for about
  // this many bytes. Every write_interval, the logs that have waited longest write fewer bytes.
  std::size_t write_size = std::size_t{256} << 10U;
  Duration write_interval = 2s;
  // A log syncs after this many bytes, so that no sync occupies the disk for long.
  std::size_t sync_size = std::size_t{8} << 20U;
  // The newest bytes of a segment that are left in the page cache after a sync.
  std::size_t page_cache_window = std::size_t{8} << 20U;
  // A larger read waits for the ReadScheduler, and bypasses the page cache unless its bytes were
  // written recently. Seeks are smaller.
  std::size_t max_small_read_size = std::size_t{128} << 10U;
  // The large reads that may run ahead of their requests, or wait for them.
  std::size_t max_read_ahead_count = 8;
  // The distance between index points, and the memory for the indexes of sealed segments.
  std::size_t index_interval = std::size_t{128} << 10U;
  std::size_t index_cache_size = std::size_t{4} << 20U;
  // Files that stay open between a write and its sync. Any other file is open only inside a job.
  std::size_t max_open_files = 128;
  // Once large writes have fallen behind, the shard is overloaded for this long, and compresses
  // only this many writes at a time.
  Duration overload_duration = 2s;
  std::size_t overload_compression_count = 1;
  // The rewrite of a segment with deferred blocks leaves this many bytes of the disk available.
  std::uint64_t reserved_disk_size = 0;
  // With fewer available bytes, the disk is full.
  std::uint64_t min_available_size = 0;
  // A shard compacts one partition at a time. The keys that exceed this memory go to a file.
  std::size_t compaction_memory_size = std::size_t{64} << 20U;
  // The size of the batches in a range file, and so the free space that a compaction needs.
  std::size_t range_file_size = std::size_t{32} << 20U;
};

struct SegmentStatistics {
  std::uint64_t written_bytes = 0;
  std::uint64_t write_count = 0;
  std::uint64_t sync_count = 0;
  std::uint64_t file_read_bytes = 0;
  std::uint64_t index_load_count = 0;
  std::uint64_t scrubbed_bytes = 0;
  std::uint64_t damaged_range_count = 0;
  std::uint64_t repaired_bytes = 0;
  std::uint64_t deleted_segment_count = 0;
  std::uint64_t compaction_pass_count = 0;
  std::uint64_t compaction_failure_count = 0;
  // The batches that passes have examined, and those that they have removed.
  std::uint64_t compaction_input_bytes = 0;
  std::uint64_t compaction_removed_bytes = 0;
};

class MemoryAccount;

// Memory that is charged to at most one MemoryAccount until it is destroyed.
class CacheItem : public AutoUnlinkHook {
 public:
  // evict must destroy the item.
  CacheItem(std::size_t size, Task evict) : size_(size), evict_(std::move(evict)) {}
  CacheItem(const CacheItem&) = delete;
  CacheItem& operator=(const CacheItem&) = delete;
  ~CacheItem() { leave_account(); }

 private:
  friend class MemoryAccount;

  void leave_account();

  std::size_t size_;
  Task evict_;
  MemoryAccount* account_ = nullptr;
  MonotonicTime charged_at_;
};

// Items in the order of their last charge, and their total size.
class MemoryAccount {
 public:
  // Moves item from its current account, if any, to the end of this one.
  void charge_item(CacheItem& item, MonotonicTime now = {});
  // Evicts from the front until at most max_size remains and no item was charged before min_time.
  void evict_items(std::size_t max_size, MonotonicTime min_time = MonotonicTime::min());
  std::size_t get_size() const { return size_; }
  std::size_t get_item_count() const { return item_count_; }

 private:
  friend class CacheItem;

  IntrusiveList<CacheItem> items_;
  std::size_t size_ = 0;
  std::size_t item_count_ = 0;
};

// A callback that runs once for each registration, when the write buffer has space again.
// Destroying it cancels the registration.
struct SpaceTrigger : AutoUnlinkHook {
  explicit SpaceTrigger(Task task) : callback(std::move(task)) {}

  Task callback;
};

// The memory and open files that the segment logs of one shard share. It must outlive them.
class SegmentCache {
 public:
  // on_write receives the size of the batches of each completed write or repair.
  explicit SegmentCache(io::EventLoop& loop, SegmentOptions options = {},
                        Function<void(std::size_t)> on_write = nullptr,
                        Function<void(const Error&)> on_no_space = nullptr);

  io::EventLoop& get_loop() const { return loop_; }
  const SegmentOptions& get_options() const { return options_; }
  const SegmentStatistics& get_statistics() const { return statistics_; }
  SegmentStatistics& get_statistics() { return statistics_; }
  std::size_t get_memory_size() const {
    return unwritten_.get_size() + written_.get_size() + read_ahead_.get_size() +
           indexes_.get_size();
  }
  std::size_t get_open_file_count() const { return file_permits_.get_permit_count(); }
  bool is_backlogged() const { return unwritten_.get_size() > options_.write_buffer_size; }
  // For overload_duration, every large write is deferred and no segment is rewritten.
  void report_processor_shortage();
  ReadMonitor& get_read_monitor() { return read_monitor_; }

  // The remaining functions are for the segment logs.
  ReadScheduler& get_read_scheduler() { return read_scheduler_; }
  // Each compaction pass holds its one permit.
  PermitQueue& get_compaction_queue() { return compaction_queue_; }
  void report_write(std::size_t size);
  void report_no_space(const Error& error) {
    if (on_no_space_) on_no_space_(error);
  }
  void charge_unwritten_block(CacheItem& block) { unwritten_.charge_item(block); }
  void charge_written_block(CacheItem& block);
  // Evicts the other ranges of ReadAheadBuffers if they exceed tail_cache_size.
  void charge_read_ahead(CacheItem& range);
  // Evicts other indexes if the cache is full.
  void charge_index(CacheItem& index);
  // Small writes, one at a time, no longer keep up, so they are larger and concurrent.
  bool has_write_pressure() const;
  // Calls the due writers in order, as permits become free. Any other writer becomes due by
  // write_interval or by write pressure.
  void schedule_write(WriteTrigger& writer, bool is_due, std::size_t unwritten_size = 0);
  // Checkpoints carry unwritten batches, and each write costs the next one a sync. From this call
  // on, only write pressure starts a write below write_size, in the order of WaitingWriters.
  void defer_small_writes() { defers_small_writes_ = true; }
  bool defers_small_writes() const { return defers_small_writes_; }
  // Requires is_backlogged. The triggers run in a background job, in the order of these calls.
  void wait_for_space(SpaceTrigger& trigger);
  // Evicts blocks and starts writes as the sizes require.
  void enforce_limits();
  // Returns the right to keep one file open, or null.
  Permit acquire_file_permit() const;
  Permit acquire_read_ahead_permit() const {
    return read_ahead_permits_.acquire_permit(options_.max_read_ahead_count);
  }
  Permit acquire_rewrite_permit() const { return rewrite_permits_.acquire_permit(1); }
  // An overloaded shard defers the compression of a write that gets none. Writes that wait for the
  // disk hold no permit, so only a lack of CPU defers many. See
  // journal/design/segment-compression.md.
  Permit acquire_compression_permit() const;
  // Call it for each write of at least write_size, with its log's unwritten_size. Returns
  // is_overloaded.
  bool detect_overload(std::size_t unwritten_size);
  bool is_overloaded() const { return loop_.get_monotonic_time() < overload_end_; }

 private:
  void start_timer();
  void handle_timer();
  void start_writes();
  // Returns false if no writer waits.
  bool promote_waiting_writer();
  bool can_run_space_trigger() const { return !space_triggers_.empty() && !is_backlogged(); }
  // Returns whether another one can run.
  bool run_space_trigger();

  io::EventLoop& loop_;
  SegmentOptions options_;
  Function<void(std::size_t)> on_write_;
  Function<void(const Error&)> on_no_space_;
  SegmentStatistics statistics_;
  ReadMonitor read_monitor_{loop_};
  ReadScheduler read_scheduler_{loop_};
  PermitQueue compaction_queue_{loop_};
  MemoryAccount unwritten_;
  MemoryAccount written_;
  MemoryAccount read_ahead_;
  MemoryAccount indexes_;
  IntrusiveList<WriteTrigger> due_writers_;
  WaitingWriters waiting_writers_{loop_};
  IntrusiveList<SpaceTrigger> space_triggers_;
  io::BackgroundJob space_job_{loop_, [this] { return run_space_trigger(); }};
  MonotonicTime overload_end_ = MonotonicTime::min();
  MonotonicTime processor_shortage_end_ = MonotonicTime::min();
  PermitPool compression_permits_;
  PermitPool read_ahead_permits_;
  PermitPool rewrite_permits_;
  PermitPool write_permits_;
  PermitPool file_permits_;
  std::unique_ptr<io::Timer> timer_;
  bool is_timer_running_ = false;
  bool defers_small_writes_ = false;
};

}  // namespace vrlog::storage
