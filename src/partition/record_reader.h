#pragma once

#include "partition/partition_state.h"
#include "storage/segment/segment_log.h"

namespace vrlog::partition {

// How the request handlers read a partition's batches. A callback may run inside the call.
class RecordReader {
 public:
  using ReadCallback = storage::SegmentLog::ReadCallback;

  RecordReader(storage::SegmentLog& segments, const LogState& log)
      : segments_(segments), log_(log) {}

  // Reads the batch that contains offset, and its successors up to max_size bytes in all or up to
  // damage. Returns kNotFound outside the stored range, and kCorruption if that batch is damaged.
  void read_batches(Offset offset, std::size_t max_size, ReadCallback on_done) {
    segments_.read_batches(offset, max_size, std::move(on_done));
  }
  // The same without successors.
  void read_batch(Offset offset, ReadCallback on_done) {
    read_batches(offset, 1, std::move(on_done));
  }
  // Finds the first batch from start whose max timestamp is at least timestamp, or no bytes. It
  // skips the batches that are wholly hidden by a delayed deletion.
  void find_batch_by_time(Offset start, std::int64_t timestamp, ReadCallback on_done) {
    start = std::max(start, log_.skip_to_timestamp(timestamp));
    if (!log_.delayed_deletions.empty())
      start = std::max(start, log_.delayed_deletions.back().deletion.batch_start);
    segments_.find_batch_by_time(start, timestamp, std::move(on_done));
  }

 private:
  storage::SegmentLog& segments_;
  const LogState& log_;
};

}  // namespace vrlog::partition
