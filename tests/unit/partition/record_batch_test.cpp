#include "base/checksum.h"
#include "test_replica.h"

namespace vrlog::partition {
namespace {

using storage::kBatchHeaderSize;

Status get_status(Buffer batch, const BatchLimits& limits = {}) {
  const auto result = validate_batch(batch, limits);
  return result ? Status::kOk : result.error().status;
}

// Applies edit to a copy of batch, and then corrects its length and CRC.
Buffer edit_batch(const Buffer& batch, auto edit) {
  BufferBuilder copy;
  copy.append(batch);
  edit(copy);
  batch_field::Length::store(copy.data(), copy.size() - batch_field::Length::kEnd);
  batch_field::Crc::store(copy.data(), compute_crc32c(Bytes(copy).subspan(batch_field::Crc::kEnd)));
  return copy.finish();
}

template <typename Field>
Buffer set_field(const Buffer& batch, std::int64_t value) {
  return edit_batch(batch, [&](BufferBuilder& copy) { Field::store(copy.data(), value); });
}

Buffer set_payload(const Buffer& batch, Bytes payload) {
  return edit_batch(batch, [&](BufferBuilder& copy) {
    copy.truncate(kBatchHeaderSize);
    copy.append(payload);
  });
}

TEST(RecordBatch, WithFewerRecordsThanOffsetsIsReadButNotProduced) {
  const std::vector<Record> records{{.value = "a"}, {.value = "b"}};
  const Buffer sparse =
      set_field<batch_field::LastOffsetDelta>(edit_batch(build_batch(records),
                                                         [](BufferBuilder& copy) {
                                                           // The last record ends with its offset
                                                           // delta, no key, "b" and no header.
                                                           *(copy.data() + copy.size() - 5) = 2 * 3;
                                                         }),
                                              4);
  EXPECT_EQ(BatchView(sparse).get_end_offset(), Offset{5});
  std::vector<Offset> offsets;
  const auto add_offset = [&](const Record& record) { offsets.push_back(record.offset); };
  EXPECT_TRUE(for_each_record(sparse, add_offset));
  EXPECT_EQ(offsets, (std::vector{Offset{0}, Offset{3}}));
  EXPECT_EQ(get_status(sparse), Status::kInvalidRecord);
  EXPECT_FALSE(for_each_record(set_field<batch_field::LastOffsetDelta>(sparse, 2), add_offset));
}

class Codec : public testing::TestWithParam<Compression> {};

INSTANTIATE_TEST_SUITE_P(All, Codec,
                         testing::Values(Compression::kNone, Compression::kGzip,
                                         Compression::kSnappy, Compression::kLz4,
                                         Compression::kZstd));

TEST_P(Codec, PreservesKeysHeadersNullsAndTimestamps) {
  const std::string large_value(300'000, 'x');
  const std::vector<Record> records{
      {.offset = Offset{0}, .timestamp = 50, .key = "", .value = large_value},
      {.offset = Offset{1}, .timestamp = -1, .headers = {{"name", "text"}, {"", std::nullopt}}},
      {.offset = Offset{2}, .timestamp = INT64_MAX, .key = "key"}};
  const Buffer batch = build_batch(records, {.compression = GetParam()});
  Buffer validated = batch;
  ASSERT_TRUE(validate_batch(validated));
  EXPECT_EQ(validated.data(), batch.data());
  std::size_t count = 0;
  EXPECT_TRUE(for_each_record(
      batch, [&](const Record& record) { EXPECT_EQ(record, records.at(count++)); }));
  EXPECT_EQ(count, records.size());
}

TEST_P(Codec, RejectsFalseRecordCount) {
  for (const int count : {2, 4, INT32_MAX}) {
    const Buffer batch = set_field<batch_field::RecordCount>(make_batch(3, {GetParam()}), count);
    EXPECT_EQ(get_status(set_field<batch_field::LastOffsetDelta>(batch, count - 1)),
              Status::kInvalidRecord);
  }
}

TEST_P(Codec, RejectsTruncatedOrExtendedPayload) {
  const Buffer batch = make_batch(3, {GetParam()});
  const Bytes payload = Bytes(batch).subspan(kBatchHeaderSize);
  for (std::size_t size = 0; size < payload.size(); ++size) {
    EXPECT_EQ(get_status(set_payload(batch, payload.first(size))), Status::kInvalidRecord) << size;
  }
  EXPECT_EQ(get_status(edit_batch(batch, [](BufferBuilder& copy) { copy.append(to_bytes("x")); })),
            Status::kInvalidRecord);
}

TEST_P(Codec, BoundsDecompressedSize) {
  const std::string text(200'000, 'x');
  const Buffer compressed = compress_bytes(GetParam(), to_bytes(text));
  EXPECT_EQ(to_string_view(decompress_bytes(GetParam(), compressed, text.size()).value()), text);
  EXPECT_EQ(decompress_bytes(GetParam(), compressed, text.size() - 1).error().code,
            ErrorCode::kNoSpace);
}

TEST(RecordBatch, EncodesRecordAsKafkaDoes) {
  const Record record{.timestamp = 7, .key = "k", .value = "vv", .headers = {{"h", std::nullopt}}};
  const Buffer batch = build_batch({&record, 1});
  const std::vector<std::uint8_t> expected{24, 0, 0, 0, 2, 'k', 4, 'v', 'v', 2, 2, 'h', 1};
  EXPECT_EQ(std::vector(batch.begin() + kBatchHeaderSize, batch.end()), expected);
}

TEST(RecordBatch, ReadsXerialSnappyBlocks) {
  const Buffer plain = make_batch(3);
  const Bytes records = Bytes(plain).subspan(kBatchHeaderSize);
  BufferBuilder payload;
  payload.append(to_bytes({"\x82SNAPPY\0\0\0\0\1\0\0\0\1", 16}));
  for (const Bytes part : {records.first(150), records.subspan(150)}) {
    const Buffer block = compress_bytes(Compression::kSnappy, part);
    boost::endian::store_big_u32(payload.extend(4), block.size());
    payload.append(block);
  }
  const Buffer batch = make_batch(3, {Compression::kSnappy});
  EXPECT_EQ(get_status(set_payload(batch, payload)), Status::kOk);
  payload.truncate(payload.size() - 1);
  EXPECT_EQ(get_status(set_payload(batch, payload)), Status::kInvalidRecord);
}

TEST(RecordBatch, RejectsOversizedBatches) {
  EXPECT_EQ(get_status(make_batch(), {.max_batch_size = 169}), Status::kMessageTooLarge);
  const std::string value(kMaxDecompressedSize, 'x');
  const Record record{.value = value};
  EXPECT_EQ(get_status(build_batch({&record, 1}, {Compression::kZstd})), Status::kMessageTooLarge);
}

TEST(RecordBatch, RejectsInvalidHeaderFields) {
  const Buffer batch = make_batch(2);
  EXPECT_EQ(get_status(set_field<batch_field::Magic>(batch, 1)), Status::kInvalidRecord);
  EXPECT_EQ(get_status(set_field<batch_field::BaseOffset>(batch, 5)), Status::kInvalidRecord);
  EXPECT_EQ(get_status(set_field<batch_field::LastOffsetDelta>(batch, 2)), Status::kInvalidRecord);
  EXPECT_EQ(get_status(set_field<batch_field::ProducerId>(batch, 1)), Status::kInvalidRecord);
  for (const int attributes : {0x08, 0x10, 0x20}) {
    EXPECT_EQ(get_status(set_field<batch_field::Attributes>(batch, attributes)),
              Status::kInvalidRecord);
  }
  EXPECT_EQ(get_status(set_field<batch_field::Attributes>(batch, 5)),
            Status::kUnsupportedCompression);
  EXPECT_EQ(get_status(make_batch(1, {Compression::kZstd}), {.is_zstd_allowed = false}),
            Status::kUnsupportedCompression);
}

TEST(RecordBatch, RejectsInvalidFraming) {
  const Buffer batch = make_batch();
  for (std::size_t size = 1; size < batch.size(); ++size) {
    EXPECT_EQ(get_status(batch.slice(0, size)), Status::kCorruptMessage) << size;
  }
  BufferBuilder copy;
  copy.append(batch);
  copy.append(batch);
  EXPECT_EQ(get_status(Buffer::copy_from(copy)), Status::kInvalidRecord);
  copy.truncate(batch.size());
  copy.data()[100] ^= 1U;
  EXPECT_EQ(get_status(copy.finish()), Status::kCorruptMessage);
}

TEST(RecordBatch, RejectsWrongOffsetDelta) {
  // The delta follows a 2-byte length, the attributes and the timestamp delta.
  const auto edit = [](BufferBuilder& copy) { copy.data()[kBatchHeaderSize + 4] = 2; };
  EXPECT_EQ(get_status(edit_batch(make_batch(), edit)), Status::kInvalidRecord);
}

TEST(RecordBatch, CorrectsMaxTimestamp) {
  Buffer batch = set_field<batch_field::MaxTimestamp>(make_batch(3), -1);
  ASSERT_TRUE(validate_batch(batch));
  EXPECT_EQ(batch, make_batch(3));
}

TEST(RecordBatch, DerivesTheCrcOfItsRecordsFromItsHeader) {
  for (const std::size_t size : {0, 1, 247, 300, 65'536, 17'000'000}) {
    const std::string value(size, 'x');
    const Record record{.timestamp = 1000, .value = value};
    const Buffer batch = build_batch({&record, 1});
    EXPECT_EQ(derive_records_crc(Bytes(batch).first(storage::kBatchHeaderSize)),
              compute_crc32c(Bytes(batch).subspan(storage::kBatchHeaderSize)));
  }
}

}  // namespace
}  // namespace vrlog::partition
