#include "storage/segment/compact_batch.h"

#include <array>
#include <bit>

#include "base/checksum.h"
#include "base/varint.h"

namespace vrlog::storage {
namespace {

namespace field = batch_field;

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

constexpr std::size_t kChecksumSize = 4;
// A record's attributes, timestamp delta and offset delta.
constexpr std::array<std::uint8_t, 3> kRecordPrefix{};
constexpr std::array<std::uint8_t, 1> kNoRecordHeaders{};

// The bytes that follow the header. With kVerbatim, value holds all records.
struct Payload {
  unsigned flags = 0;
  Bytes key;
  Bytes value;
  Bytes record_headers;

  std::size_t get_size() const { return key.size() + value.size() + record_headers.size(); }
};

Payload split_records(BatchView batch) {
  const Bytes records = batch.get_bytes().subspan(kBatchHeaderSize);
  VarintReader reader{records};
  const std::uint64_t record_size = decode_zigzag(reader.read_varint());
  if (batch.get_record_count() == 1 &&
      field::LastOffsetDelta::load(batch.get_bytes().data()) == 0 &&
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

void append_records(BufferBuilder& output, const Payload& payload) {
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

// Kafka's CRC omits these fields, so the stored checksum is the CRC XOR their hash.
std::uint32_t hash_location(BatchView batch, GroupId group) {
  return compute_checksum(batch.get_bytes().first(field::PartitionLeaderEpoch::kEnd),
                          get_checksum_seed(group))
      .value;
}

std::int16_t predict_producer_epoch(std::int64_t producer_id) { return producer_id < 0 ? -1 : 0; }

std::uint32_t predict_sequence(std::int64_t producer_id, const CompactContext& context) {
  return producer_id < 0 ? UINT32_MAX : context.next_sequence;
}

// Writes everything but the checksum to header, and returns the header's size.
std::size_t write_header(std::uint8_t* header, BatchView batch, const Payload& payload,
                         const CompactContext& context) {
  VarintWriter writer{header + kChecksumSize + 1};
  unsigned flags = payload.flags;
  writer.write_varint(payload.get_size());
  if ((flags & kKey) != 0) writer.write_varint(payload.key.size());
  if ((flags & kRecordHeaders) != 0) writer.write_varint(payload.record_headers.size());
  if ((flags & kVerbatim) != 0) {
    writer.write_varint(batch.get_record_count());
    writer.write_difference(field::LastOffsetDelta::load(batch.get_bytes().data()),
                            batch.get_record_count());
  }
  writer.write_difference(batch.get_base_timestamp(), context.timestamp);
  if (batch.get_leader_epoch() != context.leader_epoch) {
    flags |= kLeaderEpoch;
    writer.write_varint(static_cast<std::uint32_t>(batch.get_leader_epoch().value));
  }
  const std::int64_t producer_id = batch.get_producer_id();
  if (producer_id != context.producer_id) {
    // The halves of a producer ID are a block number and an index, and both are small.
    flags |= kProducerId;
    writer.write_difference(producer_id >> 32, context.producer_id >> 32);
    writer.write_varint(static_cast<std::uint32_t>(producer_id) + 1U);
  }
  if (batch.get_producer_epoch() != predict_producer_epoch(producer_id)) {
    flags |= kProducerEpoch;
    writer.write_varint(static_cast<std::uint16_t>(batch.get_producer_epoch()));
  }
  if (const std::uint32_t sequence = batch.get_base_sequence();
      sequence != predict_sequence(producer_id, context)) {
    flags |= kSequence;
    writer.write_varint(sequence);
  }
  if (batch.get_attributes() != 0 || batch.get_max_timestamp() != batch.get_base_timestamp()) {
    flags |= kAttributes;
    writer.write_varint(batch.get_attributes());
    writer.write_difference(batch.get_max_timestamp(), batch.get_base_timestamp());
  }
  header[kChecksumSize] = flags;
  return writer.position - header;
}

// Reads the varints that follow the sizes, and stores the fields that they determine in batch.
void read_fields(VarintReader& reader, unsigned flags, const CompactContext& context,
                 std::uint8_t* batch) {
  const auto read_or = [&](Flag flag, std::uint32_t predicted) {
    return static_cast<std::int32_t>((flags & flag) != 0 ? reader.read_varint() : predicted);
  };
  const std::int32_t record_count = read_or(kVerbatim, 1);
  field::RecordCount::store(batch, record_count);
  field::LastOffsetDelta::store(
      batch, (flags & kVerbatim) != 0
                 ? static_cast<std::int32_t>(reader.read_difference(record_count))
                 : 0);
  const std::int64_t timestamp = reader.read_difference(context.timestamp);
  field::BaseTimestamp::store(batch, timestamp);
  field::PartitionLeaderEpoch::store(batch, read_or(kLeaderEpoch, context.leader_epoch.value));
  std::int64_t producer_id = context.producer_id;
  if ((flags & kProducerId) != 0) {
    producer_id = reader.read_difference(producer_id >> 32) << 32;
    producer_id |= static_cast<std::uint32_t>(reader.read_varint() - 1);
  }
  field::ProducerId::store(batch, producer_id);
  field::ProducerEpoch::store(batch, static_cast<std::int16_t>(read_or(
                                         kProducerEpoch, predict_producer_epoch(producer_id))));
  field::BaseSequence::store(batch, read_or(kSequence, predict_sequence(producer_id, context)));
  field::Attributes::store(batch, read_or(kAttributes, 0));
  field::MaxTimestamp::store(
      batch, (flags & kAttributes) != 0 ? reader.read_difference(timestamp) : timestamp);
}

}  // namespace

CompactContext make_compact_context(BatchView batch) {
  return {.timestamp = batch.get_base_timestamp(),
          .producer_id = batch.get_producer_id(),
          .next_sequence =
              static_cast<std::uint32_t>(batch.get_base_sequence()) + batch.get_record_count(),
          .leader_epoch = batch.get_leader_epoch()};
}

[[gnu::flatten]] std::size_t get_compact_size(BatchView batch, const CompactContext& context) {
  std::array<std::uint8_t, kMaxCompactHeaderSize> header;
  const Payload payload = split_records(batch);
  return write_header(header.data(), batch, payload, context) + payload.get_size();
}

[[gnu::flatten]] void append_compact_batch(BufferBuilder& output, BatchView batch,
                                           const CompactContext& context, GroupId group) {
  const Payload payload = split_records(batch);
  std::uint8_t* header = output.extend(kMaxCompactHeaderSize + payload.get_size());
  boost::endian::store_little_u32(
      header, field::Crc::load(batch.get_bytes().data()) ^ hash_location(batch, group));
  VarintWriter writer{header + write_header(header, batch, payload, context)};
  for (const Bytes part : {payload.key, payload.record_headers, payload.value})
    writer.write_bytes(part);
  output.truncate(writer.position - output.data());
}

std::uint64_t read_compact_size_limit(Bytes stored) {
  VarintReader reader{stored};
  reader.read_bytes(kChecksumSize + 1);
  return kMaxCompactHeaderSize + reader.read_varint();
}

[[gnu::flatten]] std::size_t expand_compact_batch(BufferBuilder& output, Bytes stored,
                                                  const CompactContext& context, GroupId group,
                                                  Offset offset) {
  if (stored.size() <= kChecksumSize) return 0;
  VarintReader reader{stored.subspan(kChecksumSize + 1)};
  Payload payload{.flags = stored[kChecksumSize]};
  const std::uint64_t payload_size = reader.read_varint();
  const std::uint64_t key_size = (payload.flags & kKey) != 0 ? reader.read_varint() : 0;
  const std::uint64_t headers_size =
      (payload.flags & kRecordHeaders) != 0 ? reader.read_varint() : 0;
  const std::size_t start = output.size();
  read_fields(reader, payload.flags, context, output.extend(kBatchHeaderSize));
  payload.key = reader.read_bytes(key_size);
  payload.record_headers = reader.read_bytes(headers_size);
  payload.value = reader.read_bytes(payload_size - key_size - headers_size);
  append_records(output, payload);

  const MutableBytes batch = MutableBytes(output).subspan(start);
  const std::uint32_t crc = compute_crc32c(batch.subspan(field::Crc::kEnd));
  field::BaseOffset::store(batch.data(), offset.value);
  field::Length::store(batch.data(), batch.size() - field::Length::kEnd);
  field::Magic::store(batch.data(), kBatchMagic);
  field::Crc::store(batch.data(), crc);
  if (!reader.has_failed && starts_with_batch(batch) &&
      boost::endian::load_little_u32(stored.data()) ==
          (crc ^ hash_location(BatchView(batch), group))) {
    return stored.size() - reader.rest.size();
  }
  output.truncate(start);
  return 0;
}

}  // namespace vrlog::storage
