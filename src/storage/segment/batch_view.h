#pragma once

#include <boost/endian/conversion.hpp>

#include <cstdint>
#include <optional>

#include "base/buffer.h"
#include "base/ids.h"

// The header of a Kafka record batch (magic 2), which is the unit that segments store.
namespace vrlog::storage {

// A big-endian integer at a fixed position of the header.
template <typename Integer, std::size_t kPosition>
struct BatchField {
  static constexpr std::size_t kEnd = kPosition + sizeof(Integer);

  static Integer load(const std::uint8_t* batch) {
    return boost::endian::endian_load<Integer, sizeof(Integer), boost::endian::order::big>(
        batch + kPosition);
  }

  static void store(std::uint8_t* batch, Integer value) {
    boost::endian::endian_store<Integer, sizeof(Integer), boost::endian::order::big>(
        batch + kPosition, value);
  }
};

namespace batch_field {
using BaseOffset = BatchField<std::int64_t, 0>;
// Counts the bytes that follow this field.
using Length = BatchField<std::uint32_t, 8>;
using PartitionLeaderEpoch = BatchField<std::int32_t, 12>;
using Magic = BatchField<std::uint8_t, 16>;
// The CRC-32C of the bytes that follow this field.
using Crc = BatchField<std::uint32_t, 17>;
using Attributes = BatchField<std::uint16_t, 21>;
using LastOffsetDelta = BatchField<std::int32_t, 23>;
using BaseTimestamp = BatchField<std::int64_t, 27>;
using MaxTimestamp = BatchField<std::int64_t, 35>;
using ProducerId = BatchField<std::int64_t, 43>;
using ProducerEpoch = BatchField<std::int16_t, 51>;
using BaseSequence = BatchField<std::int32_t, 53>;
using RecordCount = BatchField<std::int32_t, 57>;
}  // namespace batch_field

inline constexpr std::size_t kBatchHeaderSize = batch_field::RecordCount::kEnd;
inline constexpr std::uint8_t kBatchMagic = 2;
// The bits of Attributes that name the codec.
inline constexpr std::uint16_t kCompressionMask = 0x07;
inline constexpr std::uint16_t kTransactionalBit = 0x10;
// Set, with kTransactionalBit, for the marker that ends a transaction.
inline constexpr std::uint16_t kControlBit = 0x20;
// No setting admits a larger batch, so a larger length in a file is damage.
inline constexpr std::size_t kMaxStoredBatchSize = std::size_t{16} << 20U;

// The seed of a stored batch's checksum, so that a batch of another group fails the check.
inline Checksum get_checksum_seed(GroupId group) {
  return Checksum{(std::uint64_t{group.topic.value} << 32U) | group.partition};
}

// Reads the header of the batch that starts at a given address. It owns nothing.
class BatchView {
 public:
  // bytes must start with a whole batch. Use parse_batch for unchecked input.
  explicit BatchView(Bytes bytes) : data_(bytes.data()) {}

  std::size_t get_size() const {
    return batch_field::Length::kEnd + batch_field::Length::load(data_);
  }
  Bytes get_bytes() const { return {data_, get_size()}; }
  Offset get_base_offset() const { return Offset{batch_field::BaseOffset::load(data_)}; }
  // The number of offsets that the batch takes. A produced batch has a record for each.
  std::int64_t get_offset_count() const {
    return std::int64_t{batch_field::LastOffsetDelta::load(data_)} + 1;
  }
  // The base offset of the next batch.
  Offset get_end_offset() const { return get_base_offset() + get_offset_count(); }
  LeaderEpoch get_leader_epoch() const {
    return LeaderEpoch{batch_field::PartitionLeaderEpoch::load(data_)};
  }
  std::uint16_t get_attributes() const { return batch_field::Attributes::load(data_); }
  std::int64_t get_base_timestamp() const { return batch_field::BaseTimestamp::load(data_); }
  std::int64_t get_max_timestamp() const { return batch_field::MaxTimestamp::load(data_); }
  std::int64_t get_producer_id() const { return batch_field::ProducerId::load(data_); }
  std::int16_t get_producer_epoch() const { return batch_field::ProducerEpoch::load(data_); }
  std::int32_t get_base_sequence() const { return batch_field::BaseSequence::load(data_); }
  std::int32_t get_record_count() const { return batch_field::RecordCount::load(data_); }
  bool is_idempotent() const { return get_producer_id() >= 0; }
  bool is_transactional() const { return (get_attributes() & kTransactionalBit) != 0; }
  bool is_marker() const { return (get_attributes() & kControlBit) != 0; }

 private:
  const std::uint8_t* data_;
};

// Returns whether bytes start with a whole batch whose record and offset counts are positive.
inline bool starts_with_batch(Bytes bytes) {
  if (bytes.size() < kBatchHeaderSize) return false;
  const std::size_t size = BatchView(bytes).get_size();
  return size >= kBatchHeaderSize && size <= std::min(bytes.size(), kMaxStoredBatchSize) &&
         BatchView(bytes).get_record_count() > 0 && BatchView(bytes).get_offset_count() > 0;
}

// Returns whether bytes are a header that takes offsets and has no record. Only the blocks of a
// range file hold one.
inline bool is_filler(Bytes bytes) {
  return bytes.size() == kBatchHeaderSize && BatchView(bytes).get_record_count() == 0 &&
         BatchView(bytes).get_offset_count() > 0;
}

// Hot paths call starts_with_batch instead: GCC copies the optional through the stack.
inline std::optional<BatchView> parse_batch(Bytes bytes) {
  return starts_with_batch(bytes) ? std::optional(BatchView(bytes)) : std::nullopt;
}

// Like parse_batch, and also removes the batch from the front of bytes:
// `while (const auto batch = take_batch(bytes))` visits each batch.
inline std::optional<BatchView> take_batch(Bytes& bytes) {
  const std::optional<BatchView> batch = parse_batch(bytes);
  if (batch) bytes = bytes.subspan(batch->get_size());
  return batch;
}

}  // namespace vrlog::storage
