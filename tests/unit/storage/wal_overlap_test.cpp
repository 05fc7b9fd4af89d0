#include "storage/wal_overlap.h"

#include "test_node.h"

namespace vrlog::storage {
namespace {

// Returns the share of window_count windows in which policy overlaps writes.
double run_windows(WalOverlapPolicy& policy, int window_count, Duration serial_latency,
                   Duration overlapped_latency) {
  int overlapped_count = 0;
  for (int window = 0; window < window_count; ++window) {
    const bool should_overlap = policy.should_overlap();
    overlapped_count += should_overlap ? 1 : 0;
    for (std::size_t index = 0; index < WalOverlapPolicy::kWindowSize; ++index)
      policy.record_write({}, should_overlap ? overlapped_latency : serial_latency);
  }
  return static_cast<double>(overlapped_count) / window_count;
}

TEST(WalOverlapPolicy, OverlapsOnlyWhereThatLowersTheLatency) {
  WalOverlapPolicy parallel_device;
  EXPECT_GT(run_windows(parallel_device, 2000, 2000us, 1300us), 0.99);
  WalOverlapPolicy serial_device;
  EXPECT_LT(run_windows(serial_device, 2000, 2000us, 1900us), 0.01);
}

// The figures are those of a virtual disk with one queue, on which overlap gains nothing.
TEST(WalOverlapPolicy, ShorterWaitOfTheFirstEntryDoesNotRepayASlowerWrite) {
  WalOverlapPolicy policy;
  for (std::size_t index = 0; index < 10 * WalOverlapPolicy::kWindowSize; ++index) {
    const bool should_overlap = policy.should_overlap();
    policy.record_write(should_overlap ? 70us : 265us, should_overlap ? 468us : 388us);
  }
  EXPECT_FALSE(policy.should_overlap());
}

TEST(WalOverlapPolicy, StopsSoonAfterTheDeviceIsThrottled) {
  WalOverlapPolicy policy;
  run_windows(policy, 2000, 2000us, 1300us);
  run_windows(policy, 3, 2000us, 6000us);
  EXPECT_LT(run_windows(policy, 100, 2000us, 6000us), 0.05);
}

TEST(WalOverlapPolicy, StartsAfterTheDeviceBecomesParallel) {
  WalOverlapPolicy policy;
  run_windows(policy, 2000, 2000us, 3000us);
  run_windows(policy, 600, 2000us, 1300us);
  EXPECT_GT(run_windows(policy, 100, 2000us, 1300us), 0.95);
}

// The simulated disk serves any number of writes at once.
TEST(WalOverlap, ParallelDeviceGetsSeveralSmallWritesInEachRound) {
  constexpr Duration kLatency = 2ms;
  TestNode node;
  node.options.storage.wal_size = 16 << 20;
  node.options.storage.min_overlapping_write_size = StorageOptions{}.min_overlapping_write_size;
  node.create_groups(1);
  node.machine.get_options().disk_latency = {.min = kLatency, .max = kLatency};
  const auto count_writes = [&](int round_count) {
    const std::uint64_t& count = node.host->get_store().get_statistics().wal_write_count;
    const std::uint64_t initial_count = count;
    for (int index = 0; index < 10 * round_count; ++index) {
      node.host->append_entry(make_group(0), 10);
      node.world.run_for(kLatency / 10);
    }
    return count - initial_count;
  };
  EXPECT_LE(count_writes(100), 101);
  count_writes(300);
  EXPECT_THAT(count_writes(100), testing::AllOf(testing::Ge(300), testing::Le(401)));
  node.restart_node();
  verify_promises(node.directory.shards[0], node.expected, false);
}

}  // namespace
}  // namespace vrlog::storage
