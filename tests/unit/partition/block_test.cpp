#include "storage/segment/block.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

#include "test_replica.h"

namespace vrlog::partition {
namespace {

using storage::compress_batches;
using storage::expand_blocks;
using storage::list_blocks;

class BatchSequence {
 public:
  void add_batch(const std::vector<Record>& records, const BatchOptions& options = {},
                 std::int32_t leader_epoch = 0) {
    const Buffer batch = build_batch(records, options);
    bytes_.append(batch);
    batch_field::BaseOffset::store(bytes_.end() - batch.size(), end_.value);
    batch_field::PartitionLeaderEpoch::store(bytes_.end() - batch.size(), leader_epoch);
    end_ += std::ssize(records);
  }
  Buffer finish_batches() { return bytes_.finish(); }

 private:
  BufferBuilder bytes_;
  Offset end_{1000};
};

std::string make_random_text(std::mt19937_64& random, std::size_t size) {
  std::string text(size, '\0');
  std::ranges::generate(text, [&] { return static_cast<char>(random()); });
  return text;
}

Buffer make_telemetry_batches(int batch_count) {
  BatchSequence sequence;
  for (int index = 0; index < batch_count; ++index) {
    const std::string value =
        fmt::format(R"({{"device":"sensor-{}","temperature":{}}})", index % 7, index * 37 % 100);
    sequence.add_batch({{.timestamp = 5000 + index, .key = "key", .value = value}},
                       {.producer_id = index % 3, .producer_epoch = 0, .base_sequence = index / 3});
  }
  return sequence.finish_batches();
}

Buffer make_block(std::string_view value) {
  BatchSequence sequence;
  sequence.add_batch({{.value = value}});
  const Buffer batches = sequence.finish_batches();
  return compress_batches({&batches, 1}, kGroup);
}

Buffer make_large_batches(std::mt19937_64& random, std::initializer_list<std::size_t> sizes,
                          bool is_compressible) {
  BatchSequence sequence;
  for (const std::size_t size : sizes) {
    const std::string value =
        is_compressible ? std::string(size, 'x') : make_random_text(random, size);
    sequence.add_batch({{.value = value}});
  }
  return sequence.finish_batches();
}

TEST(Block, RestoresLargeAndSmallPayloadsInAnyOrder) {
  std::mt19937_64 random(1);
  for (const bool is_compressible : {false, true}) {
    for (const auto sizes : {std::initializer_list<std::size_t>{12'000, 12'000, 12'000, 40'000},
                             {40'000, 10, 40'000},
                             {10, 90'000}}) {
      const Buffer batches = make_large_batches(random, sizes, is_compressible);
      const Buffer blocks = compress_batches({&batches, 1}, kGroup);
      EXPECT_EQ(blocks.size() < batches.size(), is_compressible);
      EXPECT_TRUE(storage::check_block_sequence(blocks, kGroup));
      EXPECT_TRUE(expand_blocks(blocks).value() == batches);
    }
  }
}

TEST(Block, BackoffSkipsABoundedSizeAfterPayloadsThatDoNotShrink) {
  constexpr std::size_t kSize = 100'000;
  std::mt19937_64 random(1);
  const Buffer random_batches = make_large_batches(random, {kSize}, false);
  const Buffer text_batches = make_large_batches(random, {kSize}, true);
  storage::CompressionBackoff backoff;
  const auto is_compressed = [&](const Buffer& batches) {
    return compress_batches({&batches, 1}, kGroup, {.backoff = &backoff}).size() < kSize;
  };
  EXPECT_FALSE(is_compressed(random_batches));
  EXPECT_TRUE(is_compressed(text_batches));
  for (int count = 0; count < 150; ++count) EXPECT_FALSE(is_compressed(random_batches));
  std::size_t skipped_size = 0;
  while (!is_compressed(text_batches)) {
    ASSERT_LE(skipped_size += kSize, storage::CompressionBackoff::kMaxSkippedSize);
  }
  EXPECT_GT(skipped_size, 0);
  EXPECT_TRUE(is_compressed(text_batches));
}

RC_GTEST_PROP(Block, RestoresAnyBatches, (std::uint64_t seed, std::uint8_t batch_count)) {
  std::mt19937_64 random(seed);
  const auto pick_integer = [&] { return random() % 2 == 0 ? (random() % 3) - 1 : random(); };
  BatchSequence sequence;
  for (int index = 0; index <= batch_count; ++index) {
    const std::string text = random() % 2 == 0 ? make_random_text(random, random() % 3000)
                                               : std::string(random() % 3000, 'x');
    Record record{.timestamp = static_cast<std::int64_t>(pick_integer())};
    if (random() % 2 == 0) record.key = storage::kBlockMarker;
    if (random() % 8 != 0) record.value = text;
    if (random() % 4 == 0) record.headers = {{"name", "value"}};
    sequence.add_batch(std::vector(random() % 4 == 0 ? 3 : 1, record),
                       {.compression = random() % 8 == 0 ? Compression::kLz4 : Compression::kNone,
                        .producer_id = static_cast<std::int64_t>(pick_integer()),
                        .producer_epoch = static_cast<std::int16_t>(pick_integer()),
                        .base_sequence = static_cast<std::int32_t>(pick_integer())},
                       static_cast<std::int32_t>(pick_integer()));
  }
  const Buffer batches = sequence.finish_batches();
  const Buffer blocks =
      compress_batches({&batches, 1}, kGroup, {random() % 2 == 0, random() % 2 * batches.size()});
  RC_ASSERT(storage::check_block_sequence(blocks, kGroup).has_value());
  RC_ASSERT(expand_blocks(blocks).value() == batches);
}

// Layout 3 is frozen, so every build must expand these bytes.
TEST(Block, ExpandsStoredSample) {
  const std::string block = absl::HexStringToBytes(
      "d776723301221a98e861b2642700000000000013930000013800000000000003e800000000000003f40000051a"
      "8eac5e320c0c0212121212121212121212120c0c2829292929292929292929280c0c0303030303030303030303"
      "030d0d904e02020202020202020202021616000200030001000200030001000200030001000200030000ea0384"
      "0128b52ffd60ea00d5030084046b65797b22646576696365223a2273656e736f722d30222c2274656d70657261"
      "74757265223a307d313337323734333131343438353835363232303539313936323333333730347d1600601640"
      "418030a0348008a0204018501a40045010200c280d20022808100694061001140408634a690011589f2a030000"
      "00002b4ae04f873c093e3675606cc5d57e08680c911f75106ee2ff48dfa23536b5d72700001a8f4d0000");
  ASSERT_TRUE(storage::verify_block(to_bytes(block), kGroup));
  EXPECT_EQ(expand_blocks(to_bytes(block)).value(), make_telemetry_batches(12));
}

TEST(Block, DetectsEachBitFlipAndAnotherGroup) {
  const Buffer batches = make_telemetry_batches(12);
  BufferBuilder block;
  block.append(compress_batches({&batches, 1}, kGroup));
  EXPECT_FALSE(storage::verify_block(block, {kGroup.topic, kGroup.partition + 1}));
  for (std::size_t bit = 0; bit < 8 * block.size(); ++bit) {
    block.data()[bit / 8] ^= 1U << (bit % 8);
    EXPECT_FALSE(storage::verify_block(block, kGroup)) << "bit=" << bit;
    // Without the block's checksum, the digest of the batches still prevents a wrong result.
    const auto header = storage::parse_block_header(block);
    if (header && header->size == block.size()) {
      EXPECT_EQ(expand_blocks(block).value_or(batches), batches) << "bit=" << bit;
    }
    block.data()[bit / 8] ^= 1U << (bit % 8);
  }
}

TEST(Block, CorrectsEachBitFlip) {
  const Buffer batches = make_telemetry_batches(12);
  const Buffer expected = compress_batches({&batches, 1}, kGroup);
  for (std::size_t bit = 0; bit < 8 * expected.size(); ++bit) {
    std::vector block(expected.begin(), expected.end());
    block[bit / 8] ^= 1U << (bit % 8);
    EXPECT_EQ(storage::correct_block(block, kGroup), expected) << "bit=" << bit;
  }
}

RC_GTEST_PROP(Block, CorrectsOneBurstOf4KiB, (std::uint64_t seed)) {
  constexpr std::size_t kBurstSize = 4096;
  std::mt19937_64 random(seed);
  const Buffer expected = make_block(make_random_text(random, 30'000 + (random() % 30'000)));
  std::string file = std::string(kBurstSize, '\0').append(to_string_view(expected));
  const std::size_t position = random() % file.size() / 8 * 8;
  file += make_random_text(random, kBurstSize);
  file.replace(
      position, kBurstSize,
      seed % 2 == 0 ? make_random_text(random, kBurstSize) : std::string(kBurstSize, '\0'));
  RC_ASSERT(storage::correct_block(to_bytes(file).subspan(kBurstSize), kGroup).value() == expected);
}

TEST(Block, CorrectsThreeFlipsOrTwoSectorsInDifferentColumns) {
  std::mt19937_64 random;
  const Buffer expected = make_block(make_random_text(random, 250'000));
  std::string block(to_string_view(expected));
  for (const std::size_t position : {100, 10'000, 200'000}) block[position] ^= 1;
  EXPECT_EQ(storage::correct_block(to_bytes(block), kGroup), expected);
  block = to_string_view(expected);
  for (const std::size_t sector : {0, 301}) block.replace(sector * 512, 512, 512, '?');
  EXPECT_EQ(storage::correct_block(to_bytes(block), kGroup), expected);
}

TEST(Block, CorrectsNeitherTwoFlipsInOneColumnNorAnotherGroup) {
  std::mt19937_64 random;
  std::string block(to_string_view(make_block(make_random_text(random, 40'000))));
  EXPECT_FALSE(storage::correct_block(to_bytes(block), {kGroup.topic, kGroup.partition + 1}));
  block[100] ^= 1;
  block[100 + 4096] ^= 1;
  EXPECT_FALSE(storage::correct_block(to_bytes(block), kGroup));
}

TEST(Block, ParityContainsNoMarker) {
  std::mt19937_64 random;
  std::string value = make_random_text(random, 40'000);
  const std::string block(to_string_view(make_block(value)));
  const std::size_t parity_position = block.size() - 2000;
  const std::size_t value_index = parity_position - (2 * 4096) - block.find(value);
  for (std::size_t index = 0; index < storage::kBlockMarker.size(); ++index)
    value[value_index + index] ^= block[parity_position + index] ^ storage::kBlockMarker[index];
  const Buffer masked = make_block(value);
  EXPECT_EQ(*(masked.end() - 2), 1) << "the first mask would have left a marker";
  EXPECT_EQ(to_string_view(masked).rfind(storage::kBlockMarker), 0);
  EXPECT_TRUE(storage::verify_block(masked, kGroup));
}

TEST(Block, RecordCannotImitateABlock) {
  std::mt19937_64 random;
  const Buffer inner_batches = make_telemetry_batches(1);
  const std::string value =
      make_random_text(random, 10'000)
          .append(to_string_view(compress_batches({&inner_batches, 1}, kGroup)));
  BatchSequence sequence;
  sequence.add_batch({{.value = value}});
  const Buffer batches = sequence.finish_batches();
  const Buffer block = compress_batches({&batches, 1}, kGroup);
  ASSERT_GT(block.size(), value.size());
  for (std::size_t position = 1; position < block.size(); ++position) {
    ASSERT_FALSE(storage::verify_block(Bytes(block).subspan(position), kGroup)) << position;
  }
  EXPECT_EQ(expand_blocks(block).value(), batches);
}

TEST(Block, SplitsLargeWrites) {
  const Buffer batches = make_telemetry_batches(10'000);
  const Buffer blocks = compress_batches({&batches, 1}, kGroup);
  EXPECT_LT(blocks.size(), batches.size() / 10);
  for (const storage::BlockHeader& header : list_blocks(blocks))
    EXPECT_LT(header.restored_size, 384 << 10);
  EXPECT_TRUE(expand_blocks(blocks).value() == batches);
}

}  // namespace
}  // namespace vrlog::partition
