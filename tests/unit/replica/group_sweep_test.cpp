#include "replica/schedule/group_sweep.h"

#include <gmock/gmock.h>

#include "environment/world.h"
#include "replica/schedule/group_timers.h"
#include "replica/schedule/pacer.h"

namespace vrlog::replica {
namespace {

using testing::ElementsAre;

constexpr Duration kInterval = 2 * get_time_per_replica(5);

class GroupSweepTest : public testing::Test {
 protected:
  GroupSweepTest() {
    for (std::uint32_t index = 0; index < 5; ++index) groups.insert({kFirstUserTopic, index});
  }

  void start_sweep() {
    indexes.clear();
    sweep.start_sweep([this](GroupId group) { indexes.push_back(group.partition); });
  }

  std::vector<std::uint32_t> list_pending_indexes() const {
    std::vector<std::uint32_t> pending;
    for (const GroupId group : groups) {
      if (sweep.is_pending(group)) pending.push_back(group.partition);
    }
    return pending;
  }

  environment::World world;
  absl::btree_set<GroupId> groups;
  GroupSweep sweep{world.add_machine("node").start_process().get_loop(), groups, 2};
  std::vector<std::uint32_t> indexes;
};

TEST_F(GroupSweepTest, VisitsOneBatchAtOnceAndOneInEachInterval) {
  start_sweep();
  EXPECT_THAT(indexes, ElementsAre(0, 1));
  world.run_for(kInterval * 3 / 2);
  EXPECT_THAT(indexes, ElementsAre(0, 1, 2, 3));
  EXPECT_TRUE(sweep.is_running());
  world.run_for(kInterval);
  EXPECT_THAT(indexes, ElementsAre(0, 1, 2, 3, 4));
  EXPECT_FALSE(sweep.is_running());
}

TEST_F(GroupSweepTest, VisitsUrgentGroupsFirstAndOnce) {
  for (const std::int64_t pause_factor : {0, 2}) {
    indexes.clear();
    UrgentGroups urgent{.pause_factor = pause_factor};
    for (const std::uint32_t index : {4, 9, 1, 3})
      urgent.groups.push_back({kFirstUserTopic, index});
    sweep.start_sweep([this](GroupId group) { indexes.push_back(group.partition); }, 1, urgent);
    EXPECT_THAT(list_pending_indexes(), ElementsAre(0, 2, 3));
    world.run_for(kInterval / 2);
    EXPECT_EQ(indexes.size(), pause_factor == 0 ? 4 : 2);
    world.run_for(1s);
    EXPECT_THAT(indexes, ElementsAre(4, 1, 3, 0, 2));
  }
}

TEST_F(GroupSweepTest, RepeatedSweepsStarveNoGroup) {
  start_sweep();
  start_sweep();
  EXPECT_THAT(indexes, ElementsAre(2, 3));
  start_sweep();
  world.run_for(1s);
  EXPECT_THAT(indexes, ElementsAre(4, 0, 1, 2, 3));
}

TEST_F(GroupSweepTest, EndsIfItsFinalGroupIsRemoved) {
  start_sweep();
  start_sweep();
  groups.erase({kFirstUserTopic, 1});
  groups.erase({kFirstUserTopic, 3});
  world.run_for(1s);
  EXPECT_THAT(indexes, ElementsAre(2, 3, 4, 0));
}

TEST_F(GroupSweepTest, PendingGroupsAreThoseThatItHasNotVisited) {
  EXPECT_THAT(list_pending_indexes(), ElementsAre());
  start_sweep();
  EXPECT_THAT(list_pending_indexes(), ElementsAre(2, 3, 4));
  start_sweep();
  EXPECT_THAT(list_pending_indexes(), ElementsAre(0, 1, 4));
  start_sweep();
  EXPECT_THAT(list_pending_indexes(), ElementsAre(1, 2, 3));
  world.run_for(1s);
  EXPECT_THAT(list_pending_indexes(), ElementsAre());
}

TEST(PacerTest, OperationsOfABatchShareATimeAndIdleTimeIsNotSaved) {
  Pacer pacer;
  const auto reserve_delays = [&](MonotonicTime now) {
    std::vector<Duration> delays(5);
    for (Duration& delay : delays) delay = pacer.reserve_time(now, 1ms, 2ms) - now;
    return delays;
  };
  EXPECT_THAT(reserve_delays(MonotonicTime(0s)), ElementsAre(0ms, 0ms, 2ms, 2ms, 4ms));
  EXPECT_THAT(reserve_delays(MonotonicTime(1ms)), ElementsAre(3ms, 5ms, 5ms, 7ms, 7ms));
  EXPECT_THAT(reserve_delays(MonotonicTime(1s)), ElementsAre(0ms, 0ms, 2ms, 2ms, 4ms));
}

TEST(GroupTimersTest, RunsTimersInTheOrderOfDeadlines) {
  environment::World world;
  io::EventLoop& loop = world.add_machine("node").start_process().get_loop();
  std::vector<std::uint32_t> indexes;
  GroupTimers timers(loop, [&](GroupId group) { indexes.push_back(group.partition); });
  for (std::uint32_t index = 0; index < 4; ++index)
    timers.add_timer({kFirstUserTopic, index},
                     loop.get_monotonic_time() + (index == 0 ? 1s : 10ms));
  world.run_for(100ms);
  EXPECT_THAT(indexes, ElementsAre(1, 2, 3));
  world.run_for(1s);
  EXPECT_THAT(indexes, ElementsAre(1, 2, 3, 0));
}

}  // namespace
}  // namespace vrlog::replica
