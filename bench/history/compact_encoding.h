#pragma once

#include <absl/functional/function_ref.h>

#include "base/buffer.h"
#include "base/result.h"
#include "bench/history/samples.h"

// Delta and varint encodings of the two bulky parts of a history.
namespace vrlog::bench {

// The producer of a record that fails its checksum.
inline constexpr std::uint64_t kInvalidProducer = 0;
// The producer of records that retention deleted before a consumer read them.
inline constexpr std::uint64_t kExpiredProducer = 1;
// The offset of records that were acknowledged without one.
inline constexpr std::int64_t kUnknownOffset = -1;

// Records of one producer with consecutive offsets and sequences.
struct RecordRange {
  std::int64_t offset = 0;
  std::uint64_t producer = 0;
  std::uint32_t sequence = 0;
  std::uint32_t count = 0;

  // Wraps around, because a faulty broker can report any offset.
  std::int64_t get_end_offset() const {
    return static_cast<std::int64_t>(static_cast<std::uint64_t>(offset) + count);
  }
  bool operator==(const RecordRange&) const = default;
};

// Takes about 7 bytes for a range, and merges a range that continues the previous one.
class RangeEncoder {
 public:
  void add_range(const RecordRange& range) {
    if (has_pending_ && range.producer == pending_.producer && pending_.offset >= 0 &&
        range.offset == pending_.get_end_offset() &&
        range.sequence == pending_.sequence + pending_.count) {
      pending_.count += range.count;
      return;
    }
    encode_pending_range();
    pending_ = range;
    has_pending_ = true;
  }

  std::size_t get_size() const { return output_.size(); }
  // Returns the encoding and resets the encoder.
  Buffer finish_encoding();

 private:
  void encode_pending_range();

  BufferBuilder output_;
  RecordRange previous_;
  RecordRange pending_;
  bool has_pending_ = false;
};

Result<> decode_ranges(Bytes bytes, absl::FunctionRef<void(const RecordRange&)> visitor);

Buffer encode_samples(const Samples& samples);
Result<> decode_samples(Bytes bytes,
                        absl::FunctionRef<void(SampleKey, std::uint64_t count)> visitor);

}  // namespace vrlog::bench
