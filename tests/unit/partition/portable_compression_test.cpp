#include <gtest/gtest.h>

#include "base/checksum.h"
#include "partition/record_batch.h"

namespace vrlog::partition {
namespace {

using namespace std::string_literals;
using storage::kBatchHeaderSize;

// Frame headers. The last byte of one for LZ4 is its checksum.
constexpr std::string_view kIndependentLz4 = "\x04\x22\x4d\x18\x60\x40\x82";
constexpr std::string_view kLinkedLz4 = "\x04\x22\x4d\x18\x40\x40\xc0";

std::string encode_little_endian(std::uint32_t value, int size) {
  std::string bytes;
  for (; size > 0; --size, value >>= 8U) bytes.push_back(static_cast<char>(value));
  return bytes;
}

// Wraps the records of one batch in frames of uncompressed blocks.
class PortableCompression : public testing::Test {
 protected:
  Buffer make_batch(Compression compression, const std::string& payload) const {
    BufferBuilder batch;
    batch.append(Bytes(plain_batch).first(kBatchHeaderSize));
    batch.append(to_bytes(payload));
    batch_field::Attributes::store(batch.data(), static_cast<std::uint16_t>(compression));
    batch_field::Length::store(batch.data(), batch.size() - batch_field::Length::kEnd);
    batch_field::Crc::store(batch.data(),
                            compute_crc32c(Bytes(batch).subspan(batch_field::Crc::kEnd)));
    return batch.finish();
  }

  Buffer make_lz4(std::string_view header, const std::string& first_block = "") const {
    return make_batch(Compression::kLz4, std::string(header) + first_block +
                                             encode_little_endian(records.size() | 0x8000'0000, 4) +
                                             records + encode_little_endian(0, 4));
  }

  static std::string make_zstd_frame(unsigned window_log, const std::string& content) {
    return "\x28\xb5\x2f\xfd\x00"s + static_cast<char>((window_log - 10) << 3U) +
           encode_little_endian((content.size() << 3U) | 1U, 3) + content;
  }

  Buffer make_xerial(char version) const {
    const Buffer block = compress_bytes(Compression::kSnappy, to_bytes(records));
    std::string size = encode_little_endian(block.size(), 4);
    std::ranges::reverse(size);
    return make_batch(Compression::kSnappy, "\x82SNAPPY\0\0\0\0"s + version + "\0\0\0\1"s + size +
                                                std::string(to_string_view(block)));
  }

  static Status get_status(Buffer batch) {
    const auto result = validate_batch(batch);
    return result ? Status::kOk : result.error().status;
  }

  const std::string value = std::string(3000, 'x');
  const Record record{.value = value};
  const Buffer plain_batch = build_batch({&record, 1});
  const std::string records{to_string_view(Bytes(plain_batch).subspan(kBatchHeaderSize))};
};

TEST_F(PortableCompression, RefusesLinkedLz4BlocksButReadsStoredOnes) {
  EXPECT_EQ(get_status(make_lz4(kIndependentLz4)), Status::kOk);
  EXPECT_EQ(get_status(make_lz4(kLinkedLz4)), Status::kInvalidRecord);
  std::string stored_value;
  EXPECT_TRUE(for_each_record(make_lz4(kLinkedLz4),
                              [&](const Record& stored) { stored_value = *stored.value; }));
  EXPECT_EQ(stored_value, value);
}

TEST_F(PortableCompression, RefusesEmptyLz4Blocks) {
  EXPECT_EQ(get_status(make_lz4(kIndependentLz4, "\0\0\0\x80"s)), Status::kInvalidRecord);
  EXPECT_EQ(get_status(make_lz4(kIndependentLz4, "\1\0\0\0\0"s)), Status::kInvalidRecord);
}

TEST_F(PortableCompression, RefusesZstdWindowAbove128MiBInAnyFrame) {
  const auto get_zstd_status = [this](unsigned first_log, unsigned second_log) {
    return get_status(
        make_batch(Compression::kZstd, make_zstd_frame(first_log, records.substr(0, 1500)) +
                                           make_zstd_frame(second_log, records.substr(1500))));
  };
  EXPECT_EQ(get_zstd_status(27, 11), Status::kOk);
  EXPECT_EQ(get_zstd_status(28, 27), Status::kInvalidRecord);
  EXPECT_EQ(get_zstd_status(27, 28), Status::kInvalidRecord);
}

TEST_F(PortableCompression, RefusesZstdFrameThatExceedsItsWindow) {
  EXPECT_EQ(get_status(make_batch(Compression::kZstd, make_zstd_frame(10, records))),
            Status::kInvalidRecord);
}

TEST_F(PortableCompression, RefusesXerialVersionZero) {
  EXPECT_EQ(get_status(make_xerial(1)), Status::kOk);
  EXPECT_EQ(get_status(make_xerial(0)), Status::kInvalidRecord);
}

}  // namespace
}  // namespace vrlog::partition
