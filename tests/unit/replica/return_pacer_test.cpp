#include "replica/schedule/return_pacer.h"

#include <gtest/gtest.h>

namespace vrlog::replica {
namespace {

constexpr std::size_t kReplicaCount = 10'000;
constexpr Duration kStepDuration = get_step_duration(kReplicaCount);

// Returns the delay of the last of a shard's handovers to each of target_count nodes, whose
// primaries are spread evenly over the other nodes.
Duration reserve_all_times(std::size_t node_count, std::uint32_t target_count = 1) {
  ReturnPacer pacer;
  MonotonicTime last_time;
  for (std::size_t index = 0; index < kReplicaCount / 3 / (node_count - 1); ++index) {
    for (std::uint32_t target = 1; target <= target_count; ++target)
      last_time = pacer.reserve_time({}, NodeId{target}, kReplicaCount, node_count);
  }
  return last_time - MonotonicTime{};
}

TEST(ReturnPacer, TakesTwoStepsInClusterOfAnySize) {
  for (const std::size_t node_count : {3, 4, 30, 100})
    EXPECT_NEAR(reserve_all_times(node_count) / (1.0 * kStepDuration), 2, 0.2) << node_count;
}

TEST(ReturnPacer, ServesSeveralTargetsAtOnce) {
  EXPECT_NEAR(reserve_all_times(30, 10) / (1.0 * kStepDuration), 2, 0.2);
}

TEST(ReturnPacer, LimitsShardWithManyTargets) {
  ReturnPacer pacer;
  MonotonicTime last_time;
  for (std::uint32_t target = 1; target <= kReplicaCount / 6; ++target)
    last_time = pacer.reserve_time({}, NodeId{target}, kReplicaCount, kReplicaCount);
  EXPECT_NEAR((last_time - MonotonicTime{}) / (1.0 * kStepDuration), 1, 0.1);
}

TEST(ReturnPacer, IgnoresNodesThatCannotBePeers) {
  ReturnPacer pacer;
  pacer.reserve_time({}, NodeId{1}, 6, 600);
  EXPECT_LT(pacer.reserve_time({}, NodeId{1}, 6, 600) - MonotonicTime{}, 50ms);
}

}  // namespace
}  // namespace vrlog::replica
