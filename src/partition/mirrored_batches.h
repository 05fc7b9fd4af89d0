#pragma once

#include "storage/segment/batch_view.h"

// What `vrlog mirror` sends as the records of one partition in a Produce request
// (docs/operating/mirror.md): consecutive batches with their final offsets and timestamps, or one
// skip batch. The primary executes them only if the first base offset is its end offset, so a retry
// duplicates nothing.
namespace vrlog::partition {

// Marks the first batch. Producers send -1 or 0, and the primary overwrites the field.
inline constexpr LeaderEpoch kMirroredLeaderEpoch{-0x4d49'5252};

// records need not be valid.
inline bool is_mirrored(Bytes records) {
  return records.size() >= storage::kBatchHeaderSize &&
         storage::BatchView(records).get_leader_epoch() == kMirroredLeaderEpoch;
}

// Whether mirrored records are a header with no record. It moves the start and end of an empty
// partition forward by its last offset delta plus one.
inline bool is_skip_batch(Bytes records) {
  return records.size() == storage::kBatchHeaderSize &&
         storage::BatchView(records).get_record_count() == 0;
}

// Whether batch stands for offsets of the source that hold no committed record.
inline bool has_mirrored_gap(storage::BatchView batch) {
  return batch.get_record_count() < batch.get_offset_count() ||
         (batch.is_marker() && !batch.is_transactional());
}

// Returns the number of offsets that mirrored records take. Returns 0 unless they are a skip batch,
// or whole and consecutive batches without a producer ID.
std::uint32_t count_mirrored_offsets(Bytes records);

// Appends batch, which build_batch made, to the mirrored records in output.
void append_mirrored_batch(BufferBuilder& output, Bytes batch, Offset base_offset,
                           bool has_append_time);
Buffer make_skip_batch(Offset base_offset, std::int32_t offset_count);
// Returns a commit marker of no producer that takes the offsets [start, end). Consumers pass it
// like the markers at the end of the source, whereas several stall at a batch without a record.
Buffer make_gap_batch(Offset start, Offset end);

}  // namespace vrlog::partition
