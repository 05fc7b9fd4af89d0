#pragma once

#include <vector>

#include "base/lifetime.h"
#include "storage/segment/damage_set.h"
#include "storage/segment/read_ahead_buffer.h"
#include "storage/segment/segment_writer.h"

namespace vrlog::storage {

enum class ReadSource : std::uint8_t {
  kAny,
  // Written batches come from the device, not from the tail buffer or the page cache.
  kDevice,
  // Like kAny, but the result may hold the blocks of a file of layout 3 instead of batches.
  kStoredBlocks,
};

// Reads a log's files, loads indexes on demand, and records the damage that it finds.
// A callback may run inside the call.
class SegmentReader {
 public:
  // A batch boundary in a segment.
  struct Location {
    Offset segment_base;
    Cursor cursor;
  };

  struct FileBatches {
    Buffer batches;
    Offset end_offset;
    // The read ended at the end of the file or of a buffered range, and not at max_size.
    bool can_continue = false;
  };

  using ReadCallback = Function<void(Result<FileBatches>)>;

  SegmentReader(SegmentCache& cache, SegmentTable& table, const SegmentWriter& writer,
                DamageSet& damage);

  // Reads the written batch that contains offset, and its successors in the same file up to
  // max_size bytes in all. Returns kCorruption if that batch is damaged, kNotFound if it has
  // expired, and kUnavailable if the log was truncated meanwhile. Unless source is kAny, it omits
  // the batches that start at or above end, which must be above offset.
  void read_file(Offset offset, std::size_t max_size, ReadSource source, ReadCallback on_done,
                 Offset end = Offset{INT64_MAX});
  // Finds a batch boundary at or shortly before offset, or returns kNotFound if it has expired.
  void locate_offset(Offset offset, Function<void(Result<Location>)> on_done);
  // Reports an offset, at least start, below which no record from start reaches timestamp.
  void skip_to_timestamp(Offset start, std::int64_t timestamp,
                         Function<void(Result<Offset>)> on_done);

  void wait_for_jobs(Task task);
  // No read of this log overlaps job.
  void run_between_reads(auto job, auto on_done) {
    queue_->submit_job(std::move(job), std::move(on_done));
  }
  // Reports that the blocks of a sealed segment may have moved. The reads in flight start again.
  void replace_index(Offset base_offset, SegmentIndex index);
  // Adds the start of an intact block to the cached index, so that reads skip earlier damage.
  void add_index_point(const Cursor& start);
  void clear_hints() {
    hints_.clear();
    read_ahead_.clear_ranges();
  }

  // Returns the end of the written part of the segment that contains offset.
  Offset get_file_limit(Offset offset) const;
  // Records that the batch at damaged_offset is unreadable, and so are its successors up to the
  // first known boundary above needed_offset.
  void record_damage(Offset damaged_offset, Offset needed_offset);
  // Returns a callback that passes its result to on_done, or an error after a truncation.
  template <typename Value>
  Function<void(Result<Value>)> fail_after_truncation(Function<void(Result<Value>)> on_done) const;

 private:
  struct RunningReadAhead {
    Offset offset;
    // The request that has arrived for it, if any.
    ReadCallback on_done;
    std::size_t max_size = 0;
  };

  // Reports the index of the segment that contains offset. It ends at or below offset only if the
  // segment is damaged or unwritten there. It is valid during the callback.
  void get_index(Offset offset, Function<void(Result<const SegmentIndex*>)> on_done);
  void locate_and_read(Offset offset, std::size_t max_size, ReadSource source, ReadCallback on_done,
                       Offset end = Offset{INT64_MAX});
  // Overlaps the next read of a sequential reader with its processing of the previous one.
  void start_read_ahead(Offset offset, std::size_t max_size);
  void start_read(Location location, Offset offset, std::size_t max_size, ReadSource source,
                  ReadCallback on_done, Offset end);
  ReadMethod choose_read_method(const Location& location) const;
  // Returns the size of a device read that probably covers max_size bytes of restored blocks.
  std::size_t estimate_stored_size(std::size_t max_size) const;
  Result<FileBatches> finish_read(Location location, Offset offset, Offset limit,
                                  Result<VerifiedBatches> result);
  Result<> check_retained(Offset offset) const;

  SegmentCache& cache_;
  SegmentTable& table_;
  const SegmentWriter& writer_;
  DamageSet& damage_;
  std::unique_ptr<io::DiskQueue> queue_;
  // Where recent reads ended, oldest first. A sequential reader continues there with no index.
  std::vector<Location> hints_;
  ReadAheadBuffer read_ahead_{cache_};
  std::optional<RunningReadAhead> running_read_ahead_;
  // Counts the calls of replace_index.
  std::uint64_t generation_ = 0;
  // File bytes for each returned byte, in the last read that passed a block.
  float stored_ratio_ = 1;
  Lifetime lifetime_;
};

template <typename Value>
Function<void(Result<Value>)> SegmentReader::fail_after_truncation(
    Function<void(Result<Value>)> on_done) const {
  return [this, count = table_.get_truncation_count(),
          on_done = std::move(on_done)](Result<Value> result) mutable {
    if (count == table_.get_truncation_count()) return on_done(std::move(result));
    on_done(make_error(ErrorCode::kUnavailable,
                       "the unapplied records of group={} were discarded during the read",
                       table_.get_group()));
  };
}

}  // namespace vrlog::storage
