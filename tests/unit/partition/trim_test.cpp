// A retention.bytes that is lowered below the size of one segment.
#include <random>

#include "test_replica.h"

namespace vrlog::partition {
namespace {

using environment::DiskFault;

constexpr std::int64_t kMiB = 1 << 20;
constexpr std::size_t kValueSize = 64 << 10;
constexpr int kBatchCount = 48;
constexpr TopicConfig kLoweredConfig{.retention_bytes = kMiB};

// The parameter is the format version, which selects the layout.
class Trim : public testing::TestWithParam<int> {
 protected:
  // Writes one segment. The values from first_small_index on have an eighth of the size.
  void fill_segment(TestReplica& replica, int first_small_index = kBatchCount) {
    replica.start_view();
    replica.set_format(GetParam());
    replica.set_config({});
    std::mt19937 random(1);
    for (int index = 0; index < kBatchCount; ++index) {
      std::string value(index < first_small_index ? kValueSize : kValueSize / 8, 0);
      std::ranges::generate(value, [&] { return static_cast<char>(random()); });
      const Record record{.value = value};
      replica.append_batch(build_batch({&record, 1}, {}));
    }
    ASSERT_TRUE(replica.write_checkpoint());
  }

  static Offset get_start(const TestReplica& replica) {
    return replica.partition->get_offset_range().start;
  }

  static void lower_retention(TestReplica& replica) {
    replica.set_config(kLoweredConfig);
    for (int tick = 0; tick < 3; ++tick) replica.run_tick(1s);
  }

  static void expect_trimmed(TestReplica& replica) {
    const Buffer expected = replica.get_committed_batches(get_start(replica));
    EXPECT_TRUE(replica.read_stored_batches() == expected);
    EXPECT_GE(expected.size(), kMiB);
    EXPECT_LE(replica.file_system.get_used_bytes(), 1.4 * kMiB);
    EXPECT_FALSE(replica.get_store().find_damaged_range());
    EXPECT_TRUE(replica.list_files(".tmp").empty());
  }

  environment::World world;
  TestReplica primary{world, "primary", {}};
};

INSTANTIATE_TEST_SUITE_P(Layouts, Trim, testing::Values(2, 3, 7));

TEST_P(Trim, FreesThePrefixOfASingleSegmentAndKeepsTheLimit) {
  fill_segment(primary);
  const PreviewRetentionReply preview =
      primary.run_query(PreviewRetentionRequest{.retention_ms = -1, .retention_bytes = kMiB});
  EXPECT_NEAR(preview.size, 2 * kMiB, kValueSize);
  lower_retention(primary);
  EXPECT_NEAR(get_start(primary).value, preview.record_count, 4);
  ASSERT_TRUE(primary.write_checkpoint());
  world.run_for(10s);
  expect_trimmed(primary);
  primary.append_batches(3);
  primary.restart_replica();
  expect_trimmed(primary);
}

TEST_P(Trim, PreviewOmitsThePrefixThatHasExpired) {
  constexpr std::int64_t kFirstLimit = 3 * kMiB / 2;
  fill_segment(primary);
  primary.set_config({.retention_bytes = kFirstLimit});
  for (int tick = 0; tick < 3; ++tick) primary.run_tick(1s);
  const auto preview_limit = [&](std::int64_t limit) {
    return primary.run_query(PreviewRetentionRequest{.retention_ms = -1, .retention_bytes = limit});
  };
  EXPECT_EQ(preview_limit(kFirstLimit).record_count, 0);
  EXPECT_EQ(preview_limit(kFirstLimit).size, 0);
  constexpr std::int64_t kSecondLimit = kMiB / 4;
  EXPECT_NEAR(preview_limit(kSecondLimit).size, 5 * kSecondLimit, kValueSize);
  EXPECT_NEAR(preview_limit(kSecondLimit).record_count, 20, 4);
  EXPECT_NEAR(preview_limit(0).size, kFirstLimit, kValueSize);
}

TEST_P(Trim, KeepsTheLimitIfTheLastRecordsAreSmaller) {
  fill_segment(primary, 40);
  lower_retention(primary);
  ASSERT_TRUE(primary.write_checkpoint());
  world.run_for(10s);
  expect_trimmed(primary);
}

TEST_P(Trim, RaisedLimitDiscardsTheCut) {
  fill_segment(primary);
  primary.set_config(kLoweredConfig);
  primary.run_tick(100ms);
  world.run_for(1s);
  primary.set_config({.retention_bytes = 3 * kMiB / 2});
  for (int tick = 0; tick < 3; ++tick) primary.run_tick(1s);
  EXPECT_GT(get_start(primary), Offset{0});
  EXPECT_GE(primary.get_committed_batches(get_start(primary)).size(), 3 * kMiB / 2);
}

TEST_P(Trim, WaitsForSpaceForTheCopy) {
  fill_segment(primary);
  lower_retention(primary);
  const std::uint64_t used_size = primary.file_system.get_used_bytes();
  primary.file_system.set_capacity(used_size + kMiB);
  ASSERT_TRUE(primary.write_checkpoint());
  world.run_for(10s);
  if (GetParam() == 7) {
    // The block layout gets a hole in place of its prefix meanwhile.
    expect_trimmed(primary);
  } else {
    EXPECT_NEAR(primary.file_system.get_used_bytes(), used_size, 4096);
  }
  primary.file_system.set_capacity(2 * used_size);
  world.run_for(10s);
  expect_trimmed(primary);
}

TEST_P(Trim, SurvivesAPowerLossAtEachStep) {
  for (int step = 0; step < 16; ++step) {
    SCOPED_TRACE(step);
    TestReplica replica(world, fmt::format("replica-{}", step), {});
    fill_segment(replica);
    lower_retention(replica);
    ASSERT_TRUE(replica.write_checkpoint());
    replica.machine.inject_fault_after(step, DiskFault::kPowerLoss);
    world.run_for(10s);
    replica.machine.inject_fault_after(0, DiskFault::kNone);
    replica.restart_replica();
    ASSERT_TRUE(replica.write_checkpoint());
    world.run_for(10s);
    expect_trimmed(replica);
  }
}

}  // namespace
}  // namespace vrlog::partition
