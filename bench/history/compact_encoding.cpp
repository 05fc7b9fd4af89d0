#include "bench/history/compact_encoding.h"

#include <vector>

namespace vrlog::bench {
namespace {

void append_varints(BufferBuilder& output, std::initializer_list<std::uint64_t> values) {
  for (std::uint64_t value : values) {
    for (; value >= 0x80; value >>= 7U) *output.extend(1) = value | 0x80U;
    *output.extend(1) = value;
  }
}

// Passes each kFieldCount consecutive varints to visitor.
template <std::size_t kFieldCount>
Result<> decode_rows(Bytes bytes, auto visitor) {
  std::array<std::uint64_t, kFieldCount> row{};
  std::size_t field_index = 0;
  unsigned shift = 0;
  for (const std::uint64_t byte : bytes) {
    if (shift >= 64) return make_error(ErrorCode::kCorruption, "a varint exceeds 64 bits");
    row[field_index] |= (byte & 0x7fU) << shift;
    shift = byte >= 0x80 ? shift + 7 : 0;
    if (shift != 0 || ++field_index < kFieldCount) continue;
    std::apply(visitor, std::exchange(row, {}));
    field_index = 0;
  }
  if (shift == 0 && field_index == 0) return {};
  return make_error(ErrorCode::kCorruption, "size={} ends inside a row", bytes.size());
}

}  // namespace

void RangeEncoder::encode_pending_range() {
  if (!std::exchange(has_pending_, false)) return;
  append_varints(output_,
                 {static_cast<std::uint64_t>(pending_.offset) - previous_.get_end_offset(),
                  pending_.producer ^ previous_.producer, pending_.sequence, pending_.count});
  previous_ = pending_;
}

Buffer RangeEncoder::finish_encoding() {
  encode_pending_range();
  previous_ = {};
  return output_.finish();
}

Result<> decode_ranges(Bytes bytes, absl::FunctionRef<void(const RecordRange&)> visitor) {
  RecordRange range;
  return decode_rows<4>(bytes, [&](std::uint64_t offset_delta, std::uint64_t producer_delta,
                                   std::uint32_t sequence, std::uint32_t count) {
    range = {static_cast<std::int64_t>(range.get_end_offset() + offset_delta),
             range.producer ^ producer_delta, sequence, count};
    visitor(range);
  });
}

Buffer encode_samples(const Samples& samples) {
  std::vector<std::pair<std::uint64_t, std::uint64_t>> entries(samples.begin(), samples.end());
  std::ranges::sort(entries);
  BufferBuilder output;
  std::uint64_t previous_key = 0;
  for (const auto& [key, count] : entries) {
    append_varints(output, {key - std::exchange(previous_key, key), count});
  }
  return output.finish();
}

Result<> decode_samples(Bytes bytes,
                        absl::FunctionRef<void(SampleKey, std::uint64_t count)> visitor) {
  std::uint64_t key = 0;
  return decode_rows<2>(bytes, [&](std::uint64_t key_delta, std::uint64_t count) {
    key += key_delta;
    visitor(unpack_key(key), count);
  });
}

}  // namespace vrlog::bench
