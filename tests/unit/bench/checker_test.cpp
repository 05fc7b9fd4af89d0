#include "bench/history/checker.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "bench/history/compact_encoding.h"
#include "bench/history/record_value.h"

namespace vrlog::bench {
namespace {

using Violations = std::map<std::string_view, std::uint64_t>;

// Producers of the generators 7 and 9.
constexpr std::uint64_t kFirst = 0x7'0000'0000;
constexpr std::uint64_t kSecond = 0x9'0000'0000;

struct CheckerTest : testing::Test {
  CheckerTest() {
    history.runs = {{.generator = 7}, {.generator = 9}};
    add_chunk(RangeKind::kSent, {{0, kFirst, 0, 10}, {0, kSecond, 0, 10}});
  }

  // Each chunk has its own consumer.
  void add_chunk(RangeKind kind, const std::vector<RecordRange>& ranges) {
    RangeEncoder encoder;
    for (const RecordRange& range : ranges) encoder.add_range(range);
    history.add_frame(RangeChunk{kind, 0, history.range_chunks.size(), encoder.finish_encoding()});
  }

  Violations find_violations(const std::vector<RecordRange>& acknowledgements,
                             const std::vector<RecordRange>& reads) {
    add_chunk(RangeKind::kAcknowledged, acknowledgements);
    add_chunk(RangeKind::kRead, reads);
    result = check_history(history).value();
    Violations violations;
    for (std::size_t index = 0; index < kViolationNames.size(); ++index) {
      if (const auto count = result.violation_counts[index])
        violations[kViolationNames[index]] = count;
    }
    return violations;
  }

  History history;
  CheckResult result;
};

TEST_F(CheckerTest, AcceptsUnacknowledgedRecordsWhetherOrNotTheyAreStored) {
  EXPECT_EQ(find_violations({{8, kFirst, 5, 2}, {3, kFirst, 0, 3}},
                            {{3, kFirst, 0, 3}, {6, kSecond, 0, 2}, {8, kFirst, 5, 4}}),
            Violations{});
  EXPECT_EQ(result.verified_count, 5);
  EXPECT_EQ(result.read_count, 9);
}

TEST_F(CheckerTest, FindsAnOffsetThatTwoGeneratorsWereGiven) {
  EXPECT_EQ(find_violations({{0, kFirst, 0, 5}, {3, kSecond, 0, 4}},
                            {{0, kFirst, 0, 3}, {3, kSecond, 0, 4}}),
            (Violations{{"lost", 2}}));
  EXPECT_THAT(result.examples, testing::ElementsAre(testing::HasSubstr("partition=0 offset=3")));
}

TEST_F(CheckerTest, FindsALostTail) {
  EXPECT_EQ(find_violations({{0, kFirst, 0, 5}}, {{0, kFirst, 0, 3}}), (Violations{{"unread", 2}}));
}

TEST_F(CheckerTest, FindsAGap) {
  EXPECT_EQ(find_violations({{0, kFirst, 0, 3}}, {{0, kFirst, 0, 2}, {5, kFirst, 5, 1}}),
            (Violations{{"gap", 3}, {"lost", 1}}));
}

TEST_F(CheckerTest, FindsAGapBeforeTheFirstRecord) {
  EXPECT_EQ(find_violations({}, {{.offset = 3}, {4, kFirst, 0, 1}}), (Violations{{"gap", 1}}));
}

TEST_F(CheckerTest, FindsDuplicates) {
  EXPECT_EQ(find_violations({}, {{0, kFirst, 0, 3}, {3, kFirst, 1, 4}}),
            (Violations{{"duplicate", 2}}));
}

TEST_F(CheckerTest, FindsReorderedRecords) {
  EXPECT_EQ(find_violations({}, {{0, kFirst, 2, 1}, {1, kFirst, 0, 2}}),
            (Violations{{"reordered", 2}}));
}

TEST_F(CheckerTest, FindsAConsumerThatReceivesAnOffsetTwice) {
  EXPECT_EQ(find_violations({}, {{0, kFirst, 0, 3}, {2, kFirst, 2, 2}}),
            (Violations{{"reordered", 1}}));
}

TEST_F(CheckerTest, FindsConsumersThatDisagree) {
  add_chunk(RangeKind::kRead, {{0, kFirst, 0, 4}});
  EXPECT_EQ(find_violations({}, {{1, kFirst, 1, 2}, {3, kSecond, 0, 2}}),
            (Violations{{"changed", 1}}));
}

TEST_F(CheckerTest, DistinguishesChangedRecordsFromEarlierForeignRecords) {
  EXPECT_EQ(find_violations(
                {{1, kFirst, 0, 2}},
                {{0, kInvalidProducer, 0, 1}, {1, kInvalidProducer, 0, 1}, {2, kFirst, 1, 1}}),
            (Violations{{"changed", 1}}));
  EXPECT_EQ(result.foreign_count, 1);
}

TEST_F(CheckerTest, FindsARecordThatWasNeverSent) {
  EXPECT_EQ(find_violations({}, {{0, kFirst, 0, 11}}), (Violations{{"unsent", 1}}));
}

TEST_F(CheckerTest, FindsALostRecordThatWasAcknowledgedWithoutAnOffset) {
  EXPECT_EQ(
      find_violations({{kUnknownOffset, kFirst, 0, 4}}, {{0, kFirst, 0, 1}, {1, kFirst, 2, 1}}),
      (Violations{{"lost", 2}}));
}

TEST_F(CheckerTest, AcceptsExpiredRecords) {
  EXPECT_EQ(find_violations({{0, kFirst, 0, 5}}, {{0, kExpiredProducer, 0, 3}, {3, kFirst, 3, 2}}),
            Violations{});
  EXPECT_EQ(result.expired_count, 3);
}

TEST(RecordValue, ChecksumCoversEveryBitTheKeyAndThePartition) {
  const Timestamp now(1'000'000h);
  std::vector<std::uint8_t> value(30, 'x');
  write_record_header({kFirst, 3, 17, now - 5ms}, to_bytes("key"), value);
  EXPECT_EQ(parse_record(3, to_bytes("key"), value, now).value().scheduled_time, now - 5ms);
  EXPECT_FALSE(parse_record(4, to_bytes("key"), value, now));
  EXPECT_FALSE(parse_record(3, to_bytes("kex"), value, now));
  for (std::size_t bit = 0; bit < 8 * value.size(); ++bit) {
    std::vector<std::uint8_t> changed_value = value;
    changed_value[bit / 8] ^= 1U << (bit % 8);
    EXPECT_FALSE(parse_record(3, to_bytes("key"), changed_value, now)) << bit;
  }
}

TEST(RangeEncoder, PreservesRangesOfDifferentProducers) {
  using Fields = std::tuple<std::int64_t, std::uint32_t, std::uint32_t>;
  EXPECT_TRUE(rc::check([](const std::map<std::uint64_t, Fields>& fields_by_producer) {
    RangeEncoder encoder;
    std::vector<RecordRange> expected_ranges;
    for (const auto& [producer, fields] : fields_by_producer) {
      const auto [offset, sequence, count] = fields;
      encoder.add_range(expected_ranges.emplace_back(offset, producer, sequence, count));
    }
    std::vector<RecordRange> ranges;
    const auto result = decode_ranges(encoder.finish_encoding(),
                                      [&](const RecordRange& range) { ranges.push_back(range); });
    return result && ranges == expected_ranges;
  }));
}

TEST(HistoryFile, RefusesIncompleteRepeatedAndUnrelatedFiles) {
  const auto encode_value = [](const auto& value) {
    return format::encode_frame(value, format::kFormat1);
  };
  const Buffer file = encode_value(RunInfo{.topic = "a", .generator = 1});
  History history;
  EXPECT_TRUE(history.add_file_content(file));
  EXPECT_TRUE(history.add_file_content(encode_value(RunInfo{.topic = "a", .generator = 3})));
  EXPECT_FALSE(history.add_file_content(file));
  EXPECT_FALSE(history.add_file_content(encode_value(RunInfo{.topic = "b", .generator = 5})));
  EXPECT_FALSE(History().add_file_content(encode_value(RangeChunk{})));
  EXPECT_FALSE(History().add_file_content(file.slice(0, file.size() - 1)));
}

}  // namespace
}  // namespace vrlog::bench
