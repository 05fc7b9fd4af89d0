// The parts of a compaction pass that need no partition.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <random>

#include "base/checksum.h"
#include "partition/compaction/range_builder.h"
#include "partition/compaction/survivor_finder.h"
#include "test_replica.h"

namespace vrlog::partition {
namespace {

using testing::ElementsAre;

class RangeBuilding : public testing::Test {
 protected:
  RangeBuilding() { machine.get_file_system().create_directories("/data"); }

  static Buffer place_batch(const Buffer& batch, std::int64_t base_offset) {
    BufferBuilder copy;
    copy.append(batch);
    storage::batch_field::BaseOffset::store(copy.data(), base_offset);
    return copy.finish();
  }

  // Returns the batches of the range file that keeps survivors of batches.
  Buffer compact_batches(const std::vector<Buffer>& batches, std::vector<Offset> survivors) {
    const Offset end = BatchView(batches.back()).get_end_offset();
    RangeBuilder builder(kGroup, Offset{0}, {end});
    builder.set_survivors(std::move(survivors));
    for (const Buffer& batch : batches) EXPECT_TRUE(builder.add_batch(BatchView(batch)));
    const BuiltRange range = builder.finish_range(end, 1, {});
    const storage::RangeFileName name{"/data", kGroup, range.command.result.value().file};
    EXPECT_TRUE(storage::write_range_blocks(disk, name, 0, range.blocks));
    EXPECT_TRUE(storage::publish_range_file(disk, name));
    return storage::read_range_batches(disk, name, {}, {.max_size = SIZE_MAX}).value().bytes;
  }

  static std::vector<std::int64_t> list_offsets(Bytes batches) {
    std::vector<std::int64_t> offsets;
    EXPECT_TRUE(for_each_record(
        batches, [&](const Record& record) { offsets.push_back(record.offset.value); }));
    return offsets;
  }

  std::set<Offset> find_survivors(const SurvivorFinder::HashFunction& hash_key, int key_count) {
    auto file = disk.open_file("/data/scratch", {.is_writable = true, .should_create = true});
    const auto check_space = [](io::Disk& /*disk*/, std::uint64_t /*size*/) { return Result<>(); };
    SurvivorFinder finder(SpillStore(*std::move(file), check_space, 256), 512, hash_key);
    for (int index = 0; index < 3 * key_count; ++index) {
      const std::string key = std::to_string(index % key_count);
      finder.add_record(to_bytes(key), Offset{index}, true);
      EXPECT_TRUE(finder.flush_records(disk));
    }
    std::set<Offset> offsets;
    const auto add_offset = [&](Offset offset) {
      EXPECT_TRUE(offsets.insert(offset).second);
      return Result<>();
    };
    while (!finder.take_survivors(disk, add_offset).value()) {
    }
    return offsets;
  }

  environment::World world;
  environment::Machine& machine = world.add_machine("node");
  io::Disk& disk = machine.start_process().get_loop().get_disk();
};

TEST_F(RangeBuilding, KeepsKeysWithEqualHashes) {
  const std::set<Offset> offsets = find_survivors([](Bytes /*key*/) { return 42; }, 100);
  EXPECT_EQ(offsets.size(), 100);
  EXPECT_EQ(*offsets.begin(), Offset{200});
}

TEST_F(RangeBuilding, DividesABucketThatExceedsTheMemory) {
  const std::set<Offset> offsets =
      find_survivors([](Bytes key) { return compute_checksum(key).value; }, 10'000);
  EXPECT_EQ(offsets.size(), 10'000);
  EXPECT_EQ(*offsets.begin(), Offset{20'000});
}

TEST_F(RangeBuilding, RewritesABatchToTheGoldenBytes) {
  const std::vector<Record> records{{.timestamp = 5, .key = "a", .value = "1"},
                                    {.timestamp = 6, .key = "b", .headers = {{"h", "x"}}},
                                    {.timestamp = 9, .key = "c", .value = "3"}};
  const Buffer batch =
      build_batch(records, {.producer_id = 7, .producer_epoch = 1, .base_sequence = 2});
  const Buffer result = compact_batches({place_batch(batch, 16)}, {Offset{17}});
  EXPECT_THAT(list_offsets(result), ElementsAre(17));
  // Base offset, length, leader epoch, magic and CRC; attributes, last offset delta and both
  // timestamps; producer, record count and the record.
  EXPECT_THAT(absl::BytesToHexString(std::string(to_string_view(result))),
              testing::MatchesRegex("0000000000000010"
                                    "0000003dffffffff02[0-9a-f]{8}"
                                    "000000000001"
                                    "00000000000000050000000000000006"
                                    "000000000000000700010000000200000001"
                                    "160002020262010202680278"));
}

TEST_F(RangeBuilding, CopiesAnUnchangedBatchOfEachCodec) {
  for (const Compression codec : {Compression::kNone, Compression::kGzip, Compression::kSnappy,
                                  Compression::kLz4, Compression::kZstd}) {
    const Buffer batch = make_batch(3, {.compression = codec});
    EXPECT_EQ(compact_batches({batch}, {Offset{0}, Offset{1}, Offset{2}}), batch);
    const Buffer rewritten = compact_batches({batch}, {Offset{0}, Offset{2}});
    EXPECT_THAT(list_offsets(rewritten), ElementsAre(0, 2));
    EXPECT_LE(rewritten.size(), batch.size());
  }
}

TEST_F(RangeBuilding, SpansGapsOfMoreThan31Bits) {
  std::vector<Buffer> batches;
  std::vector<Offset> offsets;
  for (const std::int64_t offset : {0LL, 1LL << 31, (1LL << 32) + 2, 1LL << 40}) {
    batches.push_back(place_batch(make_batch(), offset));
    offsets.emplace_back(offset);
  }
  EXPECT_THAT(list_offsets(compact_batches(batches, offsets)),
              ElementsAre(0, 1LL << 31, (1LL << 32) + 2, 1LL << 40));
}

// The repetitions that the producer's compressor has found are too far apart for gzip.
TEST_F(RangeBuilding, SplitsABatchThatGrowsWhenItIsCompressedAgain) {
  std::string value(200'000, '\0');
  std::ranges::generate(value, std::mt19937(1));
  const Buffer batch = build_batch(std::vector<Record>(12, {.key = "k", .value = value}),
                                   {.compression = Compression::kZstd});
  std::vector<EncodedRecord> records;
  const Buffer bodies =
      for_each_encoded_record(BatchView(batch), [&](const Record& record, Bytes body) {
        if (record.offset > Offset{0}) records.push_back({record.offset, 0, body});
      }).value();
  BufferBuilder relabelled;
  relabelled.append(batch);
  storage::batch_field::Attributes::store(relabelled.data(),
                                          static_cast<std::uint16_t>(Compression::kGzip));
  BufferBuilder output;
  ASSERT_TRUE(rewrite_batch(BatchView(relabelled), records, output));
  EXPECT_THAT(list_offsets(output), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11));
  for (Bytes rest = output; const auto next = storage::take_batch(rest);)
    EXPECT_LE(next->get_size(), 1 << 20);
}

// Bug 4204. The value repeats at a distance beyond the window of zstd's default level.
TEST_F(RangeBuilding, KeepsALargeRecordAsSmallAsItsProducerHasMadeIt) {
  std::mt19937 random(1);
  std::string part(3 << 20, '\0');
  std::ranges::generate(part, [&] { return static_cast<char>(random()); });
  std::string value;
  for (int index = 0; index < 7; ++index) value += part;
  const std::vector<Record> records{{.key = "large", .value = value}, {.key = "small"}};
  const Buffer plain = build_batch(records);
  BufferBuilder batch;
  batch.append(plain.slice(0, storage::kBatchHeaderSize));
  batch.append(compress_zstd_long(Bytes(plain).subspan(storage::kBatchHeaderSize), 1));
  storage::batch_field::Length::store(batch.data(),
                                      batch.size() - storage::batch_field::Length::kEnd);
  storage::batch_field::Attributes::store(batch.data(),
                                          static_cast<std::uint16_t>(Compression::kZstd));
  const Buffer compacted = compact_batches({batch.finish()}, {Offset{0}});
  EXPECT_LT(compacted.size(), 4 << 20);
  EXPECT_THAT(list_offsets(compacted), ElementsAre(0));
}

TEST_F(RangeBuilding, FailsIfTheSecondReadLacksASurvivor) {
  RangeBuilder builder(kGroup, Offset{0}, {Offset{10}});
  builder.set_survivors({Offset{1}});
  EXPECT_FALSE(builder.add_batch(BatchView(place_batch(make_batch(), 5))));
}

TEST(CompactionTimes, MergeWithoutMakingATombstoneOlder) {
  CompactionState state;
  for (std::int64_t index = 0; index < 1000; ++index) {
    const CompactedRange range{.file = {Offset{index}, Offset{index + 1}},
                               .first_tombstone = Offset{index}};
    state.replace_ranges(
        {LogTime{index}, state.revision + 1, range.file.start, range.file.end, range});
  }
  EXPECT_EQ(state.times.size(), kMaxCompactionTimeCount);
  for (std::int64_t time = 0; time < 1000; ++time) {
    EXPECT_LE(state.find_end_at_time(LogTime{time}), Offset{time + 1});
    EXPECT_GE(state.find_end_at_time(LogTime{time}), Offset{time - 50});
  }
}

}  // namespace
}  // namespace vrlog::partition
