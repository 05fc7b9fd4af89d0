#include "replica/schedule/tick_scheduler.h"

#include <gmock/gmock.h>

#include "environment/world.h"

namespace vrlog::replica {
namespace {

using testing::ElementsAre;

TEST(TickScheduler, ContinuesUnfinishedTickInBackgroundAndThenHasAllDuties) {
  environment::World world;
  io::EventLoop& loop = world.add_machine("node").start_process().get_loop();
  const HostOptions options{.replica_batch_size = 2};
  std::vector<std::uint32_t> indexes;
  TickScheduler::Duties last_duties;
  const auto visit_group = [&](GroupId group, TickScheduler::Duties duties, MonotonicTime) {
    indexes.push_back(group.partition);
    last_duties = duties;
  };
  TickScheduler ticks(options, loop, {.visit_group = visit_group, .finish_batch = [] {}});
  for (std::uint32_t index = 0; index < 5; ++index) ticks.activate_group({kFirstUserTopic, index});
  ticks.set_needs_every_tick({kFirstUserTopic, 0}, true);

  ticks.start_tick(5, loop.get_monotonic_time());
  ticks.start_tick(5, loop.get_monotonic_time());
  EXPECT_THAT(indexes, ElementsAre(0, 1, 0));
  world.run_for(options.tick_interval);
  EXPECT_THAT(indexes, ElementsAre(0, 1, 0, 2, 3, 4));

  ASSERT_FALSE(ticks.get_next_duties().should_reconcile);
  ticks.start_tick(5, loop.get_monotonic_time());
  EXPECT_TRUE(last_duties.should_reconcile);
  EXPECT_TRUE(last_duties.should_send_heartbeats);
}

}  // namespace
}  // namespace vrlog::replica
