#include "cli/mirror/batch_packer.h"

#include "cli/mirror/record_identity.h"
#include "partition/mirrored_batches.h"

namespace vrlog::cli {
namespace {

// A consumer that seeks reads a whole batch.
constexpr std::size_t kMaxBatchSize = std::size_t{128} << 10U;

// Returns an upper bound of the encoded size.
std::size_t estimate_size(const partition::Record& record, bool should_renumber) {
  constexpr std::size_t kRecordOverhead = 32;
  constexpr std::size_t kHeaderOverhead = 8;
  constexpr std::size_t kSourceOffsetSize = kSourceOffsetHeader.size() + 21;
  std::size_t size = kRecordOverhead + record.key.value_or("").size() +
                     record.value.value_or("").size() + (should_renumber ? kSourceOffsetSize : 0);
  for (const partition::RecordHeader& header : record.headers)
    size += kHeaderOverhead + header.key.size() + header.value.value_or("").size();
  return size;
}

// All records of a batch have one timestamp type, and one timestamp if that is a log-append time.
bool can_share_batch(const SourceChunk& chunk, std::size_t first_index, std::size_t index) {
  std::int64_t timestamp_delta = 0;
  return chunk.has_append_time[first_index] == chunk.has_append_time[index] &&
         !__builtin_sub_overflow(chunk.records[index].timestamp,
                                 chunk.records[first_index].timestamp, &timestamp_delta) &&
         (timestamp_delta == 0 || !chunk.has_append_time[index]);
}

Buffer build_renumbered_batch(std::span<const partition::Record> source_records,
                              const partition::BatchOptions& options) {
  std::vector records(source_records.begin(), source_records.end());
  std::vector<std::string> offsets;
  offsets.reserve(records.size());
  for (partition::Record& record : records)
    record.headers.push_back(
        {kSourceOffsetHeader, offsets.emplace_back(std::to_string(record.offset.value))});
  return partition::build_batch(records, options);
}

}  // namespace

PackedRecords pack_records(const SourceChunk& chunk, std::size_t first_index, Offset base_offset,
                           std::size_t max_size, partition::Compression compression,
                           bool should_renumber) {
  const auto build_batch = should_renumber ? build_renumbered_batch : partition::build_batch;
  BufferBuilder output;
  const auto is_within_reach = [&, max_offset = base_offset +
                                                (kMaxPackedOffsetCount - 1)](std::size_t index) {
    return index < chunk.records.size() &&
           (should_renumber || chunk.records[index].offset <= max_offset);
  };
  std::size_t total_size = 0;
  std::size_t largest_size = 0;
  std::size_t start = first_index;
  for (std::size_t batch_count = 1; is_within_reach(start); ++batch_count) {
    std::size_t size = storage::kBatchHeaderSize;
    std::size_t end = start;
    for (; is_within_reach(end) && can_share_batch(chunk, start, end); ++end) {
      const std::size_t next_size = size + estimate_size(chunk.records[end], should_renumber);
      if (end > start && next_size > std::min(kMaxBatchSize, max_size)) break;
      size = next_size;
    }
    total_size += size;
    if (compression != partition::Compression::kNone) largest_size = std::max(largest_size, size);
    // The target divides its limit on decompression evenly among the batches.
    const bool is_full =
        total_size > max_size || largest_size * batch_count > partition::kMaxDecompressedSize;
    if (is_full && batch_count > 1) break;
    const Buffer batch = build_batch(
        std::span(chunk.records).subspan(start, end - start),
        {.compression = compression,
         .sparse_base_offset = should_renumber ? std::nullopt : std::optional(base_offset)});
    partition::append_mirrored_batch(output, batch, base_offset, chunk.has_append_time[start]);
    base_offset += storage::BatchView(batch).get_offset_count();
    start = end;
  }
  return {output.finish(), start - first_index, base_offset};
}

PackedRecords pack_gap(Offset start, Offset end) {
  end = std::min(end, start + kMaxPackedOffsetCount);
  return {partition::make_gap_batch(start, end), 0, end};
}

}  // namespace vrlog::cli
