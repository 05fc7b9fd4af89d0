#pragma once

#include <memory>
#include <vector>

#include "base/lifetime.h"
#include "storage/file_queue.h"
#include "storage/segment/saved_pages.h"
#include "storage/segment/segment_table.h"
#include "storage/segment/tail_buffer.h"

namespace vrlog::storage {

// Copies a log's tail to its files in the background, one job at a time.
//
// Invariant: a segment's file is created only after its predecessor's bytes and name are durable.
// Every file but the last is therefore complete after a crash.
class SegmentWriter {
 public:
  // on_job_done receives the result of each job. After kNoSpace, which only a write that is
  // repeated later returns, the batches stay in memory. Any other error ends all writing.
  SegmentWriter(SegmentCache& cache, SegmentTable& table, TailBuffer& tail,
                Function<void(const Result<>&)> on_job_done);

  // The files hold the log up to this offset.
  Offset get_written_end() const { return written_end_; }
  Offset get_synced_end() const { return synced_end_; }
  bool is_out_of_space() const { return retry_timer_ != nullptr; }

  // Call it after batches are added to the tail.
  void schedule_write();
  // Adds a peer's block, which is written unchanged. The tail must be empty.
  void add_block(Offset segment_base, const BlockHeader& header, Buffer bytes) {
    imported_blocks_.push_back({segment_base, {header.start, header.end}, std::move(bytes)});
  }
  // Reports once the batches added so far are written, or a write found no space.
  void write_batches(Task on_written);
  // Reports once they are durable.
  void sync_batches(Task on_synced);
  // The next write also syncs. Otherwise the checkpoint after it could carry no batches, and would
  // write and sync the few that have followed.
  void sync_next_write() { should_sync_next_write_ = true; }
  // Gives up the batches below offset, which is the base of a segment or the end of the log.
  void discard_below(Offset offset);
  // Gives up the batches from offset on. The next write removes the files of names first.
  void discard_from(Offset offset, const std::vector<SegmentName>& names);
  const std::vector<SegmentName>& get_discarded_names() const { return discarded_names_; }
  // The caller removes those files instead. No job may be in flight.
  std::vector<SegmentName> take_discarded_names() { return std::exchange(discarded_names_, {}); }
  // Runs task once the job in flight has ended.
  void wait_for_job(Task task);
  void stop_writing() { is_stopped_ = true; }

 private:
  // The segment that the last job wrote. Only jobs touch end and the members from permit on.
  struct OpenSegment {
    SegmentName name;
    Cursor end;
    std::size_t unsynced_size = 0;
    MonotonicTime opened_at;
    MonotonicTime next_small_write_time;
    Permit permit;
    std::size_t stored_point_count = 1;
    // What the last job added to a file of layout 3.
    std::vector<LocatedBlock> written_blocks;
    LastPage last_page;
    CompressionBackoff backoff;
    std::unique_ptr<io::File> file;
    std::uint64_t written_back_size = 0;
    bool is_name_durable = false;
  };

  struct ImportedBlock {
    Offset segment_base;
    OffsetInterval range;
    Buffer bytes;
  };

  struct Job {
    std::shared_ptr<OpenSegment> segment;
    Permit permit;
    std::vector<SegmentName> discarded_names;
    // The synced predecessor of a segment that this job starts.
    std::optional<SegmentName> finished_name;
    UnwrittenBatches batches;
    // The pieces of batches are imported blocks.
    bool has_blocks = false;
    bool defers_compression = false;
    Permit compression_permit;
    // A checkpoint may rely on all that the file holds.
    bool follows_sync = false;
    bool should_sync = false;
    bool is_sealed = false;
    SegmentOptions options;
    std::optional<SegmentIndex> index;

    Result<> operator()(io::Disk& disk);
    Result<> write_pieces(io::File& file);
    Result<> append_bytes(io::File& file, Bytes bytes) const;
    void update_index_file(io::Disk& disk, SegmentIndex& new_index) const;
    Result<> write_back(io::File& file) const;
  };

  struct Waiter {
    Offset end;
    bool needs_sync = false;
    Task on_done;
  };

  void handle_trigger(Permit permit);
  // Without a permit, it starts only a job that a waiter needs or that repeats a failed one.
  void start_job(Permit permit = nullptr);
  std::optional<Job> plan_job(bool is_write_due);
  UnwrittenBatches get_unwritten(std::size_t max_size) const;
  void drop_written_blocks();
  void handle_failure(const Error& error);
  void notify_waiters();

  SegmentCache& cache_;
  SegmentTable& table_;
  TailBuffer& tail_;
  Function<void(const Result<>&)> on_job_done_;
  std::unique_ptr<io::DiskQueue> queue_;
  // For the jobs that the cache starts. Under load they would occupy the threads of checkpoints.
  std::unique_ptr<io::DiskQueue> write_back_queue_;
  WriteTrigger trigger_;
  // Held during a job that the cache has started. A job that a caller waits for needs none.
  Permit write_permit_;
  // Exists from a write that found no space until one that succeeds.
  std::unique_ptr<io::Timer> retry_timer_;
  std::shared_ptr<OpenSegment> segment_;
  std::vector<Waiter> waiters_;
  // They precede the batches of the tail.
  std::vector<ImportedBlock> imported_blocks_;
  // The batches below this offset are in a sealed segment or have met write pressure, so they do
  // not wait until write_size is reached.
  Offset due_end_;
  Offset written_end_;
  Offset synced_end_;
  // The files that discard_from named, until a job has removed them.
  std::vector<SegmentName> discarded_names_;
  // What the job in flight writes from this offset on has been discarded.
  Offset job_end_;
  // A job is in flight, or waits for retry_timer_.
  bool is_busy_ = false;
  bool is_stopped_ = false;
  bool should_sync_next_write_ = false;
  Lifetime lifetime_;
};

}  // namespace vrlog::storage
