#include "partition/mirrored_batches.h"

#include <array>

#include "partition/record_batch.h"
#include "partition/transaction_table.h"

namespace vrlog::partition {

std::uint32_t count_mirrored_offsets(Bytes records) {
  constexpr Offset kMaxBaseOffset{INT64_MAX / 4};
  const Offset start = BatchView(records).get_base_offset();
  if (start < Offset{0} || start > kMaxBaseOffset) return 0;
  if (is_skip_batch(records))
    return std::max<std::int64_t>(BatchView(records).get_offset_count(), 0);
  Offset end = start;
  while (const std::optional<BatchView> batch = storage::take_batch(records)) {
    if (batch->get_base_offset() != end || batch->is_idempotent()) return 0;
    end = batch->get_end_offset();
  }
  return records.empty() && end - start <= INT32_MAX ? end - start : 0;
}

void append_mirrored_batch(BufferBuilder& output, Bytes batch, Offset base_offset,
                           bool has_append_time) {
  output.append(batch);
  const MutableBytes copy = MutableBytes(output).last(batch.size());
  batch_field::BaseOffset::store(copy.data(), base_offset.value);
  batch_field::PartitionLeaderEpoch::store(copy.data(), kMirroredLeaderEpoch.value);
  if (has_append_time) stamp_append_time(copy, BatchView(copy).get_max_timestamp());
}

Buffer make_skip_batch(Offset base_offset, std::int32_t offset_count) {
  std::array<std::uint8_t, storage::kBatchHeaderSize> header{};
  batch_field::Length::store(header.data(), header.size() - batch_field::Length::kEnd);
  batch_field::Magic::store(header.data(), storage::kBatchMagic);
  batch_field::LastOffsetDelta::store(header.data(), offset_count - 1);
  batch_field::ProducerId::store(header.data(), -1);
  BufferBuilder output;
  // Setting the timestamp type also computes the CRC.
  append_mirrored_batch(output, header, base_offset, true);
  return output.finish();
}

Buffer make_gap_batch(Offset start, Offset end) {
  Record record = make_marker_record(Decision::kCommit, /*timestamp=*/-1);
  record.offset = end - 1;
  BufferBuilder output;
  append_mirrored_batch(
      output,
      build_batch({&record, 1}, {.attributes = storage::kControlBit, .sparse_base_offset = start}),
      start, false);
  return output.finish();
}

}  // namespace vrlog::partition
