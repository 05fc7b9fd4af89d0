#include "storage/segment/compact_batch.h"

#include "storage/segment/compact_fields.h"

namespace vrlog::storage {
namespace {

constexpr std::size_t kChecksumSize = 4;

// Kafka's CRC omits the offset, length and leader epoch, so this is the CRC XOR their hash.
std::uint32_t compute_stored_checksum(Bytes batch, GroupId group) {
  return batch_field::Crc::load(batch.data()) ^
         compute_checksum(batch.first(batch_field::PartitionLeaderEpoch::kEnd),
                          get_checksum_seed(group))
             .value;
}

template <typename Stream>
auto make_single_stream(Stream& stream) {
  return [&stream](Column) -> Stream& { return stream; };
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
  const compact::Payload payload = compact::split_records(batch);
  VarintWriter writer{header.data() + kChecksumSize};
  compact::write_header(make_single_stream(writer), batch, payload, context);
  return writer.position - header.data() + payload.get_size();
}

[[gnu::flatten]] void append_compact_batch(BufferBuilder& output, BatchView batch,
                                           const CompactContext& context, GroupId group) {
  const compact::Payload payload = compact::split_records(batch);
  std::uint8_t* header = output.extend(kMaxCompactHeaderSize + payload.get_size());
  boost::endian::store_little_u32(header, compute_stored_checksum(batch.get_bytes(), group));
  VarintWriter writer{header + kChecksumSize};
  compact::write_header(make_single_stream(writer), batch, payload, context);
  compact::write_payload(writer, payload);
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
  VarintReader reader{stored.subspan(kChecksumSize)};
  const std::size_t start = output.size();
  const Bytes batch = compact::read_batch(output, make_single_stream(reader), context, offset);
  if (!reader.has_failed && starts_with_batch(batch) &&
      boost::endian::load_little_u32(stored.data()) == compute_stored_checksum(batch, group)) {
    return stored.size() - reader.rest.size();
  }
  output.truncate(start);
  return 0;
}

}  // namespace vrlog::storage
