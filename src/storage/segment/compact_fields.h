#pragma once

#include <array>

#include "base/checksum.h"
#include "base/varint.h"
#include "storage/segment/compact_batch.h"

// The fields that layouts 2 and 3 store for a batch. Layout 3 has a stream for each Column, and
// layout 2 one for all. `streams(column)` returns the VarintWriter or VarintReader.
namespace vrlog::storage {

enum Column : std::uint8_t {
  // Also holds the fields that seldom change.
  kFlagsColumn,
  kSizeColumn,
  kPartsColumn,
  kTimestampColumn,
  kProducerColumn,
  kSequenceColumn,
  kPayloadColumn,
};

inline constexpr std::size_t kColumnCount = kPayloadColumn + 1;

namespace compact {

// Each flag adds varints to the header.
enum Flag : std::uint8_t {
  // The records are stored unchanged. Otherwise there is one, and its framing is implied.
  kVerbatim = 1,
  kKey = 2,
  kRecordHeaders = 4,
  kLeaderEpoch = 8,
  kProducerId = 16,
  kProducerEpoch = 32,
  kSequence = 64,
  kAttributes = 128,
};

// A record's attributes, timestamp delta and offset delta.
inline constexpr std::array<std::uint8_t, 3> kRecordPrefix{};
inline constexpr std::array<std::uint8_t, 1> kNoRecordHeaders{};

// The bytes that follow the header. With kVerbatim, value holds all records.
struct Payload {
  unsigned flags = 0;
  Bytes key;
  Bytes value;
  Bytes record_headers;

  std::size_t get_size() const { return key.size() + value.size() + record_headers.size(); }
};

inline Payload split_records(BatchView batch) {
  const Bytes records = batch.get_bytes().subspan(kBatchHeaderSize);
  VarintReader reader{records};
  const std::uint64_t record_size = decode_zigzag(reader.read_varint());
  if (batch.get_record_count() == 1 &&
      batch_field::LastOffsetDelta::load(batch.get_bytes().data()) == 0 &&
      (batch.get_attributes() & kCompressionMask) == 0 && record_size == reader.rest.size() &&
      std::ranges::equal(reader.read_bytes(kRecordPrefix.size()), kRecordPrefix)) {
    Payload payload;
    if (const std::uint64_t key_size = decode_zigzag(reader.read_varint());
        key_size != UINT64_MAX) {
      payload.flags = kKey;
      payload.key = reader.read_bytes(key_size);
    }
    payload.value = reader.read_bytes(decode_zigzag(reader.read_varint()));
    if (!std::ranges::equal(reader.rest, kNoRecordHeaders)) {
      payload.flags |= kRecordHeaders;
      payload.record_headers = reader.rest;
    }
    if (!reader.has_failed) return payload;
  }
  return {.flags = kVerbatim, .value = records};
}

inline void append_records(BufferBuilder& output, const Payload& payload) {
  if ((payload.flags & kVerbatim) != 0) return output.append(payload.value);
  const Bytes headers =
      (payload.flags & kRecordHeaders) != 0 ? payload.record_headers : kNoRecordHeaders;
  const std::uint64_t key_length =
      encode_zigzag((payload.flags & kKey) != 0 ? payload.key.size() : UINT64_MAX);
  const std::uint64_t value_length = encode_zigzag(payload.value.size());
  const std::size_t size = kRecordPrefix.size() + get_varint_size(key_length) + payload.key.size() +
                           get_varint_size(value_length) + payload.value.size() + headers.size();
  VarintWriter writer{output.extend(get_varint_size(encode_zigzag(size)) + size)};
  writer.write_varint(encode_zigzag(size));
  writer.write_bytes(kRecordPrefix);
  writer.write_varint(key_length);
  writer.write_bytes(payload.key);
  writer.write_varint(value_length);
  writer.write_bytes(payload.value);
  writer.write_bytes(headers);
}

inline std::int16_t predict_producer_epoch(std::int64_t producer_id) {
  return producer_id < 0 ? -1 : 0;
}

std::uint32_t predict_sequence(std::int64_t producer_id, const auto& context) {
  return producer_id < 0 ? UINT32_MAX : context.get_next_sequence(producer_id);
}

void write_header(const auto& streams, BatchView batch, const Payload& payload,
                  const auto& context) {
  std::uint8_t* stored_flags = streams(kFlagsColumn).position++;
  unsigned flags = payload.flags;
  streams(kSizeColumn).write_varint(payload.get_size());
  VarintWriter& parts = streams(kPartsColumn);
  if ((flags & kKey) != 0) parts.write_varint(payload.key.size());
  if ((flags & kRecordHeaders) != 0) parts.write_varint(payload.record_headers.size());
  if ((flags & kVerbatim) != 0) {
    parts.write_varint(batch.get_record_count());
    parts.write_difference(batch_field::LastOffsetDelta::load(batch.get_bytes().data()),
                           batch.get_record_count());
  }
  streams(kTimestampColumn).write_difference(batch.get_base_timestamp(), context.timestamp);
  if (batch.get_leader_epoch() != context.leader_epoch) {
    flags |= kLeaderEpoch;
    streams(kFlagsColumn).write_varint(static_cast<std::uint32_t>(batch.get_leader_epoch().value));
  }
  const std::int64_t producer_id = batch.get_producer_id();
  if (producer_id != context.producer_id) {
    // The halves of a producer ID are a block number and an index, and both are small.
    flags |= kProducerId;
    streams(kProducerColumn).write_difference(producer_id >> 32, context.producer_id >> 32);
    streams(kProducerColumn).write_varint(static_cast<std::uint32_t>(producer_id) + 1U);
  }
  if (batch.get_producer_epoch() != predict_producer_epoch(producer_id)) {
    flags |= kProducerEpoch;
    streams(kFlagsColumn).write_varint(static_cast<std::uint16_t>(batch.get_producer_epoch()));
  }
  if (const std::uint32_t sequence = batch.get_base_sequence();
      sequence != predict_sequence(producer_id, context)) {
    flags |= kSequence;
    streams(kSequenceColumn).write_varint(sequence);
  }
  if (batch.get_attributes() != 0 || batch.get_max_timestamp() != batch.get_base_timestamp()) {
    flags |= kAttributes;
    streams(kFlagsColumn).write_varint(batch.get_attributes());
    streams(kTimestampColumn)
        .write_difference(batch.get_max_timestamp(), batch.get_base_timestamp());
  }
  *stored_flags = flags;
}

inline void write_payload(VarintWriter& writer, const Payload& payload) {
  for (const Bytes part : {payload.key, payload.record_headers, payload.value})
    writer.write_bytes(part);
}

// Reads the varints that follow the sizes, and stores the fields that they determine in batch.
void read_fields(const auto& streams, unsigned flags, const auto& context, std::uint8_t* batch) {
  namespace field = batch_field;
  const auto read_or = [&](Flag flag, Column column, std::uint32_t predicted) {
    return static_cast<std::int32_t>((flags & flag) != 0 ? streams(column).read_varint()
                                                         : predicted);
  };
  const std::int32_t record_count = read_or(kVerbatim, kPartsColumn, 1);
  field::RecordCount::store(batch, record_count);
  field::LastOffsetDelta::store(
      batch, (flags & kVerbatim) != 0
                 ? static_cast<std::int32_t>(streams(kPartsColumn).read_difference(record_count))
                 : 0);
  const std::int64_t timestamp = streams(kTimestampColumn).read_difference(context.timestamp);
  field::BaseTimestamp::store(batch, timestamp);
  field::PartitionLeaderEpoch::store(
      batch, read_or(kLeaderEpoch, kFlagsColumn, context.leader_epoch.value));
  std::int64_t producer_id = context.producer_id;
  if ((flags & kProducerId) != 0) {
    producer_id = streams(kProducerColumn).read_difference(producer_id >> 32) << 32;
    producer_id |= static_cast<std::uint32_t>(streams(kProducerColumn).read_varint() - 1);
  }
  field::ProducerId::store(batch, producer_id);
  field::ProducerEpoch::store(
      batch, static_cast<std::int16_t>(
                 read_or(kProducerEpoch, kFlagsColumn, predict_producer_epoch(producer_id))));
  field::BaseSequence::store(
      batch, read_or(kSequence, kSequenceColumn, predict_sequence(producer_id, context)));
  field::Attributes::store(batch, read_or(kAttributes, kFlagsColumn, 0));
  field::MaxTimestamp::store(batch, (flags & kAttributes) != 0
                                        ? streams(kTimestampColumn).read_difference(timestamp)
                                        : timestamp);
}

// Appends the next batch to output, with a recomputed CRC, and returns it. The caller verifies it.
Bytes read_batch(BufferBuilder& output, const auto& streams, const auto& context, Offset offset) {
  const Bytes flags = streams(kFlagsColumn).read_bytes(1);
  if (flags.empty()) return {};
  Payload payload{.flags = flags.front()};
  const std::uint64_t payload_size = streams(kSizeColumn).read_varint();
  VarintReader& parts = streams(kPartsColumn);
  const std::uint64_t key_size = (payload.flags & kKey) != 0 ? parts.read_varint() : 0;
  const std::uint64_t headers_size =
      (payload.flags & kRecordHeaders) != 0 ? parts.read_varint() : 0;
  const std::size_t start = output.size();
  read_fields(streams, payload.flags, context, output.extend(kBatchHeaderSize));
  VarintReader& reader = streams(kPayloadColumn);
  payload.key = reader.read_bytes(key_size);
  payload.record_headers = reader.read_bytes(headers_size);
  payload.value = reader.read_bytes(payload_size - key_size - headers_size);
  append_records(output, payload);

  const MutableBytes batch = MutableBytes(output).subspan(start);
  batch_field::BaseOffset::store(batch.data(), offset.value);
  batch_field::Length::store(batch.data(), batch.size() - batch_field::Length::kEnd);
  batch_field::Magic::store(batch.data(), kBatchMagic);
  batch_field::Crc::store(batch.data(), compute_crc32c(batch.subspan(batch_field::Crc::kEnd)));
  return batch;
}

}  // namespace compact
}  // namespace vrlog::storage
