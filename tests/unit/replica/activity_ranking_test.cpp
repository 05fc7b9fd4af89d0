#include "replica/schedule/activity_ranking.h"

#include <gmock/gmock.h>

namespace vrlog::replica {
namespace {

using testing::ElementsAre;

TEST(ActivityRanking, OrdersGroupsByRecentAppends) {
  const GroupId burst{kFirstUserTopic, 0};
  const GroupId steady{kFirstUserTopic, 1};
  const GroupId without_records{kFirstUserTopic, 2};
  ActivityRanking ranking;
  MonotonicTime now;
  // The position at a boot is no activity.
  for (const GroupId group : {burst, steady, without_records})
    ranking.record_position(group, Op{100}, Offset{100}, now);
  EXPECT_THAT(ranking.list_busy_groups(now), ElementsAre());
  ranking.record_position(burst, Op{164}, Offset{164}, now);
  ranking.record_position(without_records, Op{200}, Offset{100}, now);
  for (int second = 1; second <= 45; ++second) {
    now += 1s;
    ranking.record_position(steady, Op{100} + second, Offset{100} + second, now);
    if (second == 10) {
      EXPECT_THAT(ranking.list_busy_groups(now), ElementsAre(burst, steady));
    } else if (second == 30) {
      EXPECT_THAT(ranking.list_busy_groups(now), ElementsAre(steady, burst));
    }
  }
  EXPECT_THAT(ranking.list_busy_groups(now), ElementsAre(steady));
}

TEST(ActivityRanking, OrdersSimilarGroupsByTheirIds) {
  const auto make_group = [](std::uint32_t index) { return GroupId{kFirstUserTopic, index}; };
  ActivityRanking ranking;
  MonotonicTime now;
  std::uint32_t index = 0;
  for (const int count : {1, 2, 1, 70, 100}) {
    now += 100ms;
    ranking.record_position(make_group(index), Op{}, Offset{}, now);
    ranking.record_position(make_group(index++), Op{} + count, Offset{} + count, now);
  }
  EXPECT_THAT(
      ranking.list_busy_groups(now),
      ElementsAre(make_group(3), make_group(4), make_group(0), make_group(1), make_group(2)));
}

}  // namespace
}  // namespace vrlog::replica
