#include "node/load/traffic_average.h"

#include <gtest/gtest.h>

namespace vrlog::node {
namespace {

TEST(TrafficAverage, ListsTheBusiestGroupsAndSumsTheOthers) {
  constexpr std::uint32_t kGroupCount = control::TrafficReport::kMaxGroupCount + 2;
  TrafficAverage average;
  for (int sample = 0; sample < 100; ++sample) {
    average.start_sample(2s, 10s);
    for (std::uint32_t index = 1; index <= kGroupCount; ++index)
      average.add_bytes({kFirstUserTopic, index}, 2000ULL * index);
  }
  const control::TrafficReport report = average.make_report();
  EXPECT_EQ(report.busiest_groups.size(), control::TrafficReport::kMaxGroupCount);
  EXPECT_EQ(
      std::ranges::count(report.busiest_groups, control::GroupTraffic{{kFirstUserTopic, 3}, 3000}),
      1);
  EXPECT_EQ(report.other_rate, 1000 + 2000);
  average.start_sample(1h, 10s);
  EXPECT_EQ(average.make_report(), control::TrafficReport{});
}

}  // namespace
}  // namespace vrlog::node
