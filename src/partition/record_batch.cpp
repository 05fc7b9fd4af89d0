#include "partition/record_batch.h"

#include "base/checksum.h"
#include "base/varint.h"
#include "partition/mirrored_batches.h"
#include "partition/portable_compression.h"

namespace vrlog::partition {
namespace {

using storage::kBatchHeaderSize;
using storage::kBatchMagic;
using storage::kCompressionMask;

constexpr std::uint16_t kLogAppendTimeBit = 0x08;
// Kafka's INVALID_TIMESTAMP. No partition sends it, so it is not in the stored enumeration.
constexpr auto kInvalidTimestampStatus = static_cast<Status>(32);

std::uint32_t compute_batch_crc(Bytes batch) {
  return compute_crc32c(batch.subspan(batch_field::Crc::kEnd));
}

bool has_valid_crc(Bytes batch) {
  return batch_field::Crc::load(batch.data()) == compute_batch_crc(batch);
}

void set_max_timestamp(MutableBytes batch, std::int64_t timestamp) {
  batch_field::MaxTimestamp::store(batch.data(), timestamp);
  batch_field::Crc::store(batch.data(), compute_batch_crc(batch));
}

// Reads the fields of records. The first failure ends the input, so later reads fail too.
class FieldReader {
 public:
  explicit FieldReader(Bytes input) : input_(input) {}

  // Reads a zigzag varint whose value must fit in Integer.
  template <typename Integer>
  Integer read_varint() {
    using Unsigned = std::make_unsigned_t<Integer>;
    // Most lengths and deltas have one or two bytes.
    if (input_.size() >= 2 && (input_[0] & input_[1]) < 0x80) [[likely]] {
      const bool is_short = input_[0] < 0x80;
      const unsigned bits = is_short ? input_[0] : (input_[0] & 0x7fU) | (input_[1] << 7U);
      input_ = input_.subspan(is_short ? 1 : 2);
      return static_cast<Integer>(decode_zigzag(bits));
    }
    Unsigned value = 0;
    for (unsigned shift = 0; shift < 8 * sizeof(Integer) && !input_.empty(); shift += 7) {
      const std::uint8_t byte = input_.front();
      input_ = input_.subspan(1);
      const Unsigned bits = byte & 0x7fU;
      if ((bits << shift) >> shift != bits) break;
      value |= bits << shift;
      if (byte == bits) return static_cast<Integer>((value >> 1U) ^ -(value & 1U));
    }
    set_failed();
    return 0;
  }

  Bytes read_bytes(std::int32_t length) {
    if (length < 0 || static_cast<std::size_t>(length) > input_.size()) {
      set_failed();
      return {};
    }
    return std::exchange(input_, input_.subspan(length)).first(length);
  }

  Bytes read_prefixed_bytes() { return read_bytes(read_varint<std::int32_t>()); }

  std::optional<std::string_view> read_nullable_bytes() {
    const auto length = read_varint<std::int32_t>();
    if (length == -1) return std::nullopt;
    return to_string_view(read_bytes(length));
  }

  bool has_failed() const { return has_failed_; }
  bool is_complete() const { return !has_failed_ && input_.empty(); }

 private:
  void set_failed() {
    has_failed_ = true;
    input_ = {};
  }

  Bytes input_;
  bool has_failed_ = false;
};

// Parses a record of batch whose offset delta must exceed delta, and stores that delta. It sets
// record.headers only if should_keep_headers.
[[gnu::flatten]] bool parse_record(Bytes bytes, BatchView batch, std::int32_t& delta,
                                   bool should_keep_headers, Record& record) {
  FieldReader reader(bytes);
  reader.read_bytes(1);
  if (__builtin_add_overflow(batch.get_base_timestamp(), reader.read_varint<std::int64_t>(),
                             &record.timestamp)) {
    return false;
  }
  const std::int32_t previous_delta = std::exchange(delta, reader.read_varint<std::int32_t>());
  if (delta <= previous_delta || delta >= batch.get_offset_count() ||
      __builtin_add_overflow(batch.get_base_offset().value, delta, &record.offset.value)) {
    return false;
  }
  record.key = reader.read_nullable_bytes();
  record.value = reader.read_nullable_bytes();
  record.headers.clear();
  auto header_count = reader.read_varint<std::int32_t>();
  for (; header_count > 0 && !reader.has_failed(); --header_count) {
    const RecordHeader header{.key = to_string_view(reader.read_prefixed_bytes()),
                              .value = reader.read_nullable_bytes()};
    if (should_keep_headers) record.headers.push_back(header);
  }
  return header_count == 0 && reader.is_complete();
}

struct VisitOptions {
  std::size_t max_decompressed_size = kMaxDecompressedSize;
  bool should_keep_headers = false;
  // Unset for stored batches, which an earlier release may have accepted without that check.
  bool should_check_portability = false;
};

// Returns the decompressed records, if batch has a codec.
Result<Buffer> visit_records(BatchView batch, VisitOptions options, const auto& visitor) {
  Bytes records = batch.get_bytes().subspan(kBatchHeaderSize);
  Buffer decompressed;
  if (get_compression(batch) != Compression::kNone) {
    decompressed =
        TRY(decompress_bytes(get_compression(batch), records, options.max_decompressed_size));
    if (options.should_check_portability) {
      TRY(check_portable_compression(get_compression(batch), records, decompressed));
    }
    records = decompressed;
  }
  FieldReader reader(records);
  Record record;
  std::int32_t delta = -1;
  for (std::int32_t index = 0; index < batch.get_record_count(); ++index) {
    const Bytes body = reader.read_prefixed_bytes();
    if (!parse_record(body, batch, delta, options.should_keep_headers, record)) {
      return make_error(ErrorCode::kCorruption,
                        "record index={} of record_count={} is malformed or has a wrong offset",
                        index, batch.get_record_count());
    }
    if ((batch.get_attributes() & kLogAppendTimeBit) != 0) {
      record.timestamp = batch.get_max_timestamp();
    }
    visitor(record, body);
  }
  if (reader.is_complete()) return decompressed;
  return make_error(ErrorCode::kCorruption, "bytes follow the last of record_count={} records",
                    batch.get_record_count());
}

template <typename... Arguments>
[[gnu::cold]] tl::unexpected<BatchError> make_batch_error(
    Status status, fmt::format_string<const Arguments&...> pattern, const Arguments&... arguments) {
  return tl::unexpected(BatchError{status, fmt::format(pattern, arguments...)});
}

tl::expected<void, BatchError> validate_framing(Bytes bytes, const BatchLimits& limits) {
  const std::size_t max_size = std::min(limits.max_batch_size, storage::kMaxStoredBatchSize);
  if (bytes.size() > max_size) {
    return make_batch_error(Status::kMessageTooLarge, "batch size={} exceeds max.message.bytes={}",
                            bytes.size(), max_size);
  }
  if (bytes.empty()) return make_batch_error(Status::kInvalidRecord, "the request has no batch");
  if (bytes.size() >= batch_field::Magic::kEnd &&
      batch_field::Magic::load(bytes.data()) != kBatchMagic) {
    return make_batch_error(Status::kInvalidRecord, "magic={} is not supported; use magic={}",
                            batch_field::Magic::load(bytes.data()), kBatchMagic);
  }
  const std::size_t size = bytes.size() < kBatchHeaderSize ? 0 : BatchView(bytes).get_size();
  if (size < kBatchHeaderSize || size > bytes.size()) {
    return make_batch_error(Status::kCorruptMessage, "size={} bytes hold no whole batch",
                            bytes.size());
  }
  if (!has_valid_crc(bytes.first(size))) {
    return make_batch_error(Status::kCorruptMessage, "batch of size={} fails its CRC", size);
  }
  if (size == bytes.size()) return {};
  return make_batch_error(Status::kInvalidRecord, "{} bytes follow the first batch; send only one",
                          bytes.size() - size);
}

tl::expected<void, BatchError> validate_header(BatchView batch, const BatchLimits& limits) {
  const Compression compression = get_compression(batch);
  if (compression > (limits.is_zstd_allowed ? Compression::kZstd : Compression::kLz4)) {
    return make_batch_error(Status::kUnsupportedCompression,
                            "compression type={} is not supported in this request version",
                            static_cast<int>(compression));
  }
  const unsigned allowed_bits = kCompressionMask |
                                (limits.is_mirror_target ? kLogAppendTimeBit : 0U) |
                                (limits.allows_sparse_batches ? storage::kControlBit : 0U) |
                                (batch.is_idempotent() ? storage::kTransactionalBit : 0U);
  if ((batch.get_attributes() & ~allowed_bits) != 0) {
    return make_batch_error(Status::kInvalidRecord,
                            "attributes={:#x} are not supported: a producer cannot send control or "
                            "log-append-time batches, or transactional ones without a producer ID",
                            batch.get_attributes());
  }
  if ((batch.get_base_offset() != Offset{0} && !limits.is_mirror_target) ||
      batch.get_record_count() <= 0 || batch.get_offset_count() < batch.get_record_count() ||
      (batch.get_offset_count() > batch.get_record_count() && !limits.allows_sparse_batches)) {
    return make_batch_error(Status::kInvalidRecord,
                            "base_offset={} and last_offset_delta={} do not match record_count={}",
                            batch.get_base_offset(), batch.get_offset_count() - 1,
                            batch.get_record_count());
  }
  if (batch.is_idempotent() && (batch.get_base_sequence() < 0 || batch.get_producer_epoch() < 0)) {
    return make_batch_error(
        Status::kInvalidRecord, "producer_id={} has a negative epoch={} or base_sequence={}",
        batch.get_producer_id(), batch.get_producer_epoch(), batch.get_base_sequence());
  }
  return {};
}

// Has the interface of VarintWriter, and only counts the bytes.
struct SizeCounter {
  std::size_t size = 0;

  void write_varint(std::uint64_t value) { size += get_varint_size(value); }
  void write_bytes(Bytes bytes) { size += bytes.size(); }
};

void write_record_body(auto& writer, const Record& record, std::int64_t base_timestamp,
                       std::size_t offset_delta) {
  const auto write_nullable_bytes = [&](const std::optional<std::string_view>& bytes) {
    writer.write_varint(encode_zigzag(bytes ? bytes->size() : UINT64_MAX));
    if (bytes) writer.write_bytes(to_bytes(*bytes));
  };
  writer.write_varint(0);
  writer.write_varint(encode_zigzag(record.timestamp - base_timestamp));
  writer.write_varint(encode_zigzag(offset_delta));
  write_nullable_bytes(record.key);
  write_nullable_bytes(record.value);
  writer.write_varint(encode_zigzag(record.headers.size()));
  for (const RecordHeader& header : record.headers) {
    write_nullable_bytes(header.key);
    write_nullable_bytes(header.value);
  }
}

std::size_t get_offset_delta(std::span<const Record> records, std::size_t index,
                             const BatchOptions& options) {
  return options.sparse_base_offset ? records[index].offset - *options.sparse_base_offset : index;
}

[[gnu::flatten]] void append_records(BufferBuilder& output, std::span<const Record> records,
                                     const BatchOptions& options) {
  for (std::size_t index = 0; index < records.size(); ++index) {
    const std::size_t offset_delta = get_offset_delta(records, index, options);
    SizeCounter counter;
    write_record_body(counter, records[index], records.front().timestamp, offset_delta);
    const std::uint64_t length = encode_zigzag(counter.size);
    VarintWriter writer{output.extend(get_varint_size(length) + counter.size)};
    writer.write_varint(length);
    write_record_body(writer, records[index], records.front().timestamp, offset_delta);
  }
}

// batch is valid, except for its max timestamp.
[[gnu::noinline]] tl::expected<void, BatchError> recompress_batch(Buffer& batch,
                                                                  const BatchLimits& limits,
                                                                  std::int64_t max_timestamp) {
  const Bytes bytes = batch;
  const Result<Buffer> records =
      decompress_bytes(get_compression(BatchView(bytes)), bytes.subspan(kBatchHeaderSize),
                       limits.max_decompressed_size);
  if (!records) return make_batch_error(Status::kMessageTooLarge, "{}", records.error().message);
  const Buffer payload = compress_bytes(*limits.compression, *records);
  BufferBuilder copy(kBatchHeaderSize + payload.size());
  copy.append(bytes.first(kBatchHeaderSize));
  copy.append(payload);
  batch_field::Length::store(copy.data(), copy.size() - batch_field::Length::kEnd);
  batch_field::Attributes::store(copy.data(),
                                 (BatchView(bytes).get_attributes() & ~kCompressionMask) |
                                     static_cast<std::uint16_t>(*limits.compression));
  set_max_timestamp(copy, max_timestamp);
  if (auto result = validate_framing(copy, limits); !result) return result;
  batch = copy.finish();
  return {};
}

tl::expected<void, BatchError> validate_single_batch(Buffer& batch, const BatchLimits& limits) {
  if (auto result = validate_framing(batch, limits); !result) return result;
  const BatchView view(batch);
  if (auto result = validate_header(view, limits); !result) return result;
  std::int64_t max_timestamp = INT64_MIN;
  std::optional<std::int64_t> invalid_timestamp;
  bool lacks_key = false;
  const Result<Buffer> result = visit_records(
      view,
      {.max_decompressed_size = limits.max_decompressed_size, .should_check_portability = true},
      [&](const Record& record, Bytes /*body*/) {
        max_timestamp = std::max(max_timestamp, record.timestamp);
        lacks_key |= !record.key;
        if ((record.timestamp < limits.min_timestamp || record.timestamp > limits.max_timestamp) &&
            record.timestamp != -1)
          invalid_timestamp = record.timestamp;
      });
  if (!result) {
    // The CRC matched, so a retry would fail again: neither status is retriable.
    const bool is_too_large = result.error().code == ErrorCode::kNoSpace;
    return make_batch_error(is_too_large ? Status::kMessageTooLarge : Status::kInvalidRecord, "{}",
                            result.error().message);
  }
  if (lacks_key && limits.needs_keys)
    return make_batch_error(Status::kInvalidRecord,
                            "a compacted topic takes no record without a key");
  if (invalid_timestamp) {
    return make_batch_error(kInvalidTimestampStatus,
                            "timestamp={} is outside the topic's limits [{}, {}]",
                            *invalid_timestamp, limits.min_timestamp, limits.max_timestamp);
  }
  if (limits.compression && limits.compression != get_compression(view) && !view.is_marker())
      [[unlikely]]
    return recompress_batch(batch, limits, max_timestamp);
  if (max_timestamp != view.get_max_timestamp()) {
    BufferBuilder copy(batch.size());
    copy.append(batch);
    set_max_timestamp(copy, max_timestamp);
    batch = copy.finish();
  }
  return {};
}

[[gnu::noinline]] tl::expected<void, BatchError> validate_mirrored_records(const Buffer& records,
                                                                           BatchLimits limits) {
  if (!is_mirrored(records)) {
    return make_batch_error(Status::kSealed,
                            "the topic is a mirror target; `vrlog topic promote` admits producers");
  }
  if (!limits.is_mirror_target)
    return make_batch_error(Status::kSealed, "the topic is not a mirror target");
  if (is_skip_batch(records) || records.size() > limits.max_batch_size) {
    if (auto result = validate_framing(records, limits); !result) return result;
  }
  if (count_mirrored_offsets(records) == 0 || BatchView(records).is_idempotent()) {
    return make_batch_error(Status::kInvalidRecord,
                            "mirrored batches must be whole, consecutive and without producer_id");
  }
  std::vector<Buffer> batches;
  for (Bytes rest = records; const std::optional<BatchView> batch = storage::take_batch(rest);)
    batches.push_back(records.slice(batch->get_bytes().data() - records.data(), batch->get_size()));
  limits.max_decompressed_size /= std::max<std::size_t>(batches.size(), 1);
  for (const Buffer& batch : batches) {
    Buffer corrected = batch;
    if (auto result = validate_single_batch(corrected, limits); !result) return result;
    if (corrected.data() != batch.data())
      return make_batch_error(Status::kInvalidRecord, "a mirrored batch has a wrong max_timestamp");
  }
  return {};
}

}  // namespace

tl::expected<void, BatchError> validate_batch(Buffer& batch, const BatchLimits& limits) {
  if (limits.is_mirror_target || is_mirrored(batch)) [[unlikely]]
    return validate_mirrored_records(batch, limits);
  return validate_single_batch(batch, limits);
}

void stamp_append_time(MutableBytes batch, std::int64_t timestamp) {
  batch_field::Attributes::store(batch.data(),
                                 BatchView(batch).get_attributes() | kLogAppendTimeBit);
  set_max_timestamp(batch, timestamp);
}

std::uint32_t derive_records_crc(Bytes header) {
  return remove_crc32c_prefix(batch_field::Crc::load(header.data()),
                              header.first(kBatchHeaderSize).subspan(batch_field::Crc::kEnd),
                              BatchView(header).get_size() - kBatchHeaderSize);
}

Compression get_compression(BatchView batch) {
  return static_cast<Compression>(batch.get_attributes() & kCompressionMask);
}

bool is_compressed(Bytes batch) {
  if (is_mirrored(batch)) [[unlikely]] {
    while (const std::optional<BatchView> next = storage::take_batch(batch)) {
      if (get_compression(*next) != Compression::kNone) return true;
    }
    return false;
  }
  return batch.size() >= kBatchHeaderSize &&
         get_compression(BatchView(batch)) != Compression::kNone;
}

std::int64_t get_append_time(BatchView batch) {
  return (batch.get_attributes() & kLogAppendTimeBit) != 0 ? batch.get_max_timestamp() : -1;
}

Buffer build_batch(std::span<const Record> records, const BatchOptions& options) {
  CHECK(!records.empty());
  constexpr std::size_t kTypicalFramingSize = 16;
  std::size_t capacity = kBatchHeaderSize;
  for (const Record& record : records)
    capacity +=
        kTypicalFramingSize + record.key.value_or("").size() + record.value.value_or("").size();
  BufferBuilder batch(capacity);
  batch.extend(kBatchHeaderSize);
  append_records(batch, records, options);
  if (options.compression != Compression::kNone) {
    const Buffer payload =
        compress_bytes(options.compression, Bytes(batch).subspan(kBatchHeaderSize));
    batch.truncate(kBatchHeaderSize);
    batch.append(payload);
  }
  std::uint8_t* header = batch.data();
  batch_field::BaseOffset::store(header, 0);
  batch_field::Length::store(header, batch.size() - batch_field::Length::kEnd);
  batch_field::PartitionLeaderEpoch::store(header, -1);
  batch_field::Magic::store(header, kBatchMagic);
  batch_field::Attributes::store(
      header, options.attributes | static_cast<std::uint16_t>(options.compression));
  batch_field::LastOffsetDelta::store(header,
                                      get_offset_delta(records, records.size() - 1, options));
  batch_field::BaseTimestamp::store(header, records.front().timestamp);
  batch_field::ProducerId::store(header, options.producer_id);
  batch_field::ProducerEpoch::store(header, options.producer_epoch);
  batch_field::BaseSequence::store(header, options.base_sequence);
  batch_field::RecordCount::store(header, records.size());
  set_max_timestamp(batch, std::ranges::max_element(records, {}, &Record::timestamp)->timestamp);
  return batch.finish();
}

Result<> for_each_record(Bytes batches, absl::FunctionRef<void(const Record&)> visitor,
                         bool should_keep_headers) {
  while (!batches.empty()) {
    const std::size_t remaining_size = batches.size();
    const std::optional<BatchView> batch = storage::take_batch(batches);
    if (!batch || batch_field::Magic::load(batch->get_bytes().data()) != kBatchMagic ||
        !has_valid_crc(batch->get_bytes()) || get_compression(*batch) > Compression::kZstd) {
      return make_error(ErrorCode::kCorruption,
                        "the batch at remaining_size={} has an invalid header or CRC",
                        remaining_size);
    }
    TRY(visit_records(*batch, {.should_keep_headers = should_keep_headers},
                      [&](const Record& record, Bytes /*body*/) { visitor(record); }));
  }
  return {};
}

Result<Buffer> for_each_encoded_record(BatchView batch,
                                       absl::FunctionRef<void(const Record&, Bytes)> visitor) {
  return visit_records(batch, {}, visitor);
}

}  // namespace vrlog::partition
