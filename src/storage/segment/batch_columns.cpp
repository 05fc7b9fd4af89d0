#include "storage/segment/batch_columns.h"

namespace vrlog::storage {

void ColumnContext::advance_past(BatchView batch) {
  static_cast<CompactContext&>(*this) = make_compact_context(batch);
  next_sequences[hash_producer(producer_id)] = next_sequence;
  digest = (std::rotl(digest, 5) ^ batch_field::Crc::load(batch.get_bytes().data())) * 0x9e3779b1U;
  digest += static_cast<std::uint32_t>(leader_epoch.value);
}

[[gnu::flatten]] void ColumnEncoder::add_batch(BatchView batch) {
  constexpr std::size_t kMinReferencedSize = std::size_t{8} << 10U;
  const compact::Payload payload = compact::split_records(batch);
  const bool is_referenced = payload.value.size() >= kMinReferencedSize &&
                             payload.value.size() == payload.get_size() &&
                             columns_[kPayloadColumn].empty();
  if (is_referenced) {
    large_payloads_.push_back(payload.value);
  } else if (columns_[kPayloadColumn].empty()) {
    columns_[kPayloadColumn].reserve(expected_size_);
  }
  const std::size_t copied_size = is_referenced ? 0 : payload.get_size();
  std::array<VarintWriter, kColumnCount> writers;
  for (std::size_t index = 0; index < kColumnCount; ++index) {
    writers[index].position =
        columns_[index].extend(index == kPayloadColumn ? copied_size : kMaxCompactHeaderSize);
  }
  compact::write_header([&](Column column) -> VarintWriter& { return writers[column]; }, batch,
                        payload, context_);
  if (!is_referenced) compact::write_payload(writers[kPayloadColumn], payload);
  for (std::size_t index = 0; index < kColumnCount; ++index) {
    columns_[index].truncate(writers[index].position - columns_[index].data());
  }
  context_.advance_past(batch);
}

std::vector<Bytes> ColumnEncoder::list_parts(Column column) const {
  std::vector<Bytes> parts;
  if (column == kPayloadColumn) parts = large_payloads_;
  if (!columns_[column].empty()) parts.emplace_back(columns_[column]);
  return parts;
}

[[gnu::flatten]] std::optional<ExpandedColumns> expand_columns(BufferBuilder& output,
                                                               const Columns& columns, Offset start,
                                                               std::size_t size) {
  std::array<VarintReader, kColumnCount> readers;
  for (std::size_t index = 0; index < kColumnCount; ++index) readers[index].rest = columns[index];
  const std::size_t end_size = output.size() + size;
  ColumnContext context;
  while (output.size() < end_size) {
    const Bytes batch = compact::read_batch(
        output, [&](Column column) -> VarintReader& { return readers[column]; }, context, start);
    if (!starts_with_batch(batch) && !is_filler(batch)) return std::nullopt;
    context.advance_past(BatchView(batch));
    start = BatchView(batch).get_end_offset();
  }
  if (output.size() != end_size || std::ranges::any_of(readers, &VarintReader::has_failed)) {
    return std::nullopt;
  }
  return ExpandedColumns{.end = start, .digest = context.digest};
}

}  // namespace vrlog::storage
