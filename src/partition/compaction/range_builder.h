#pragma once

#include <vector>

#include "partition/compaction/batch_rewriter.h"
#include "partition/compaction/compaction_state.h"
#include "storage/segment/range_file.h"

namespace vrlog::partition {

struct BuiltRange {
  // The caller sets its log_time and examined_end.
  CompactCommand command;
  // The content of the command's file.
  Buffer blocks;
};

// Builds one compacted range from the surviving records of consecutive offsets. It does no I/O.
class RangeBuilder {
 public:
  // span_ends are the end offsets of the retention spans.
  RangeBuilder(GroupId group, Offset start, std::vector<Offset> span_ends,
               std::size_t expected_size = 0)
      : encoder_(group, expected_size), start_(start), span_ends_(std::move(span_ends)) {}

  // Names the records that the next batches keep, in any order.
  void set_survivors(std::vector<Offset> offsets);
  // Drops the survivors below offset, which retention has removed.
  void skip_survivors(Offset offset);
  // Fails if a survivor below the end of batch is in none of the batches.
  Result<> add_batch(BatchView batch);
  Result<> check_survivors_below(Offset offset) const;
  // Its file is not set yet.
  const CompactedRange& get_range() const { return range_; }
  BuiltRange finish_range(Offset end, std::uint64_t revision, LeaderEpoch leader_epoch);

 private:
  Result<> keep_records(BatchView batch, std::span<const EncodedRecord> records);
  void keep_batch(BatchView batch);
  void reduce_span(Offset offset, std::int64_t size);

  storage::RangeFileEncoder encoder_;
  Offset start_;
  std::vector<Offset> span_ends_;
  // In decreasing order.
  std::vector<Offset> survivors_;
  CompactedRange range_;
  std::vector<SpanReduction> reductions_;
  // These only save allocations.
  std::vector<EncodedRecord> records_;
  BufferBuilder rewritten_batches_;
};

}  // namespace vrlog::partition
