#pragma once

#include "partition/compaction/range_file_store.h"
#include "partition/partition_state.h"
#include "storage/segment/segment_log.h"

namespace vrlog::partition {

// How the request handlers read a partition's batches, from its compacted ranges and its segments.
// A callback may run inside the call.
class RecordReader {
 public:
  using ReadCallback = storage::SegmentLog::ReadCallback;

  RecordReader(storage::SegmentLog& segments, RangeFileStore& ranges, const LogState& log)
      : segments_(segments), ranges_(ranges), log_(log) {}

  // Reads the first batch that ends above offset, and its successors up to max_size bytes in all or
  // up to damage. Compaction leaves gaps between batches, but no batch without records. Returns
  // kNotFound outside the stored range, and kCorruption if the first batch is damaged.
  void read_batches(Offset offset, std::size_t max_size, ReadCallback on_done);
  // The same without successors.
  void read_batch(Offset offset, ReadCallback on_done) {
    read_batches(offset, 1, std::move(on_done));
  }
  // Finds the first batch from start whose max timestamp is at least timestamp, or no bytes. It
  // skips the batches that are wholly hidden by a delayed deletion.
  void find_batch_by_time(Offset start, std::int64_t timestamp, ReadCallback on_done);

 private:
  void read_ranges(storage::BatchQuery query, ReadCallback on_done);
  void restart_query(const storage::BatchQuery& query, ReadCallback on_done);

  storage::SegmentLog& segments_;
  RangeFileStore& ranges_;
  const LogState& log_;
};

}  // namespace vrlog::partition
