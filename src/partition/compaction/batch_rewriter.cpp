#include "partition/compaction/batch_rewriter.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/varint.h"

namespace vrlog::partition {
namespace {

namespace batch_field = storage::batch_field;
using storage::kBatchHeaderSize;

// What a consumer with default settings fetches from a partition.
constexpr std::size_t kMinSplitSize = std::size_t{1} << 20U;

// A varint need not have its shortest encoding.
std::size_t measure_varint(Bytes bytes) {
  return std::ranges::find_if(bytes, [](std::uint8_t byte) { return byte < 0x80; }) -
         bytes.begin() + 1;
}

// The body starts with the attributes, the timestamp delta and the offset delta.
void append_record(const EncodedRecord& record, Offset base_offset, BufferBuilder& output) {
  const Bytes head = record.body.first(1 + measure_varint(record.body.subspan(1)));
  Bytes tail = record.body.subspan(head.size());
  tail = tail.subspan(measure_varint(tail));
  const std::uint64_t delta = encode_zigzag(record.offset - base_offset);
  const std::size_t size = head.size() + get_varint_size(delta) + tail.size();
  VarintWriter writer{output.extend(get_varint_size(encode_zigzag(size)) + size)};
  writer.write_varint(encode_zigzag(size));
  writer.write_bytes(head);
  writer.write_varint(delta);
  writer.write_bytes(tail);
}

// A single record cannot be split, and its producer may have used a larger window or higher level.
Buffer compress_records(BatchView original, Bytes records, std::size_t record_count) {
  const Compression compression = get_compression(original);
  Buffer payload = compress_bytes(compression, records);
  if (compression != Compression::kZstd || record_count > 1) return payload;
  if (payload.size() > std::max(original.get_size(), kMinSplitSize))
    payload = std::ranges::min(payload, compress_zstd_long(records, 3), {}, &Buffer::size);
  // This takes seconds.
  if (kBatchHeaderSize + payload.size() > storage::kMaxStoredBatchSize)
    payload = compress_zstd_long(records, 19);
  return payload;
}

void append_batch(BatchView original, Offset base_offset, std::span<const EncodedRecord> records,
                  BufferBuilder& output) {
  const std::size_t start = output.size();
  output.append(original.get_bytes().first(kBatchHeaderSize));
  for (const EncodedRecord& record : records) append_record(record, base_offset, output);
  // The range file compresses a batch that is small enough without its codec.
  Compression compression = Compression::kNone;
  if (output.size() - start > original.get_size()) {
    compression = get_compression(original);
    const Buffer payload =
        compress_records(original, Bytes(output).subspan(start + kBatchHeaderSize), records.size());
    output.truncate(start + kBatchHeaderSize);
    output.append(payload);
  }
  const MutableBytes batch = MutableBytes(output).subspan(start);
  std::uint8_t* header = batch.data();
  batch_field::BaseOffset::store(header, base_offset.value);
  batch_field::Length::store(header, batch.size() - batch_field::Length::kEnd);
  batch_field::Attributes::store(header, (original.get_attributes() & ~storage::kCompressionMask) |
                                             static_cast<std::uint16_t>(compression));
  batch_field::LastOffsetDelta::store(
      header, static_cast<std::int32_t>(records.back().offset - base_offset));
  batch_field::MaxTimestamp::store(
      header, std::ranges::max(records, {}, &EncodedRecord::timestamp).timestamp);
  batch_field::RecordCount::store(header, static_cast<std::int32_t>(records.size()));
  batch_field::Crc::store(header, compute_crc32c(batch.subspan(batch_field::Crc::kEnd)));
}

Result<> append_batches(BatchView original, Offset base_offset,
                        std::span<const EncodedRecord> records, BufferBuilder& output) {
  const std::size_t start = output.size();
  append_batch(original, base_offset, records, output);
  const std::size_t size = output.size() - start;
  if (size <= std::max(original.get_size(), kMinSplitSize)) return {};
  if (records.size() == 1) {
    if (size <= storage::kMaxStoredBatchSize) return {};
    return make_error(ErrorCode::kInvalidArgument, "the record at offset={} compresses to size={}",
                      records.front().offset, size);
  }
  output.truncate(start);
  const std::size_t middle = records.size() / 2;
  TRY(append_batches(original, base_offset, records.first(middle), output));
  return append_batches(original, records[middle].offset, records.subspan(middle), output);
}

}  // namespace

Result<> rewrite_batch(BatchView batch, std::span<const EncodedRecord> records,
                       BufferBuilder& output) {
  return append_batches(batch, batch.get_base_offset(), records, output);
}

}  // namespace vrlog::partition
