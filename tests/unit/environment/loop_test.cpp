#include <gmock/gmock.h>

#include "environment/world.h"

namespace vrlog::environment {
namespace {

struct LoopTest : testing::Test {
  World world;
  Machine& machine = world.add_machine("a");
  Process& process = machine.start_process();
  io::EventLoop& loop = process.get_loop();
};

TEST_F(LoopTest, RunsDeferredTasksBeforeTheNextIteration) {
  std::string order;
  loop.post_task([&] {
    loop.post_task([&] { order += 'd'; });
    loop.defer_task([&] { loop.defer_task([&] { order += 'c'; }); });
    order += 'a';
  });
  loop.post_task([&] { order += 'b'; });
  world.run_for(1s);
  EXPECT_EQ(order, "abcd");
}

TEST_F(LoopTest, TimerExpiresOnceAtItsLastDeadline) {
  std::vector<Duration> expiry_times;
  const auto timer = loop.create_timer([&] { expiry_times.push_back(world.get_elapsed_time()); });
  for (const Duration delay : {20ms, 10ms, 30ms}) timer->start_timer(delay);
  world.run_for(1s);
  timer->start_timer(1ms);
  timer->cancel_timer();
  world.run_for(1s);
  EXPECT_THAT(expiry_times, testing::ElementsAre(30ms));
}

TEST_F(LoopTest, PausedProcessRunsItsTasksAfterResuming) {
  bool has_run = false;
  process.set_paused(true);
  loop.post_task([&] { has_run = true; });
  EXPECT_FALSE(world.run_until([&] { return has_run; }));
  process.set_paused(false);
  EXPECT_TRUE(world.run_until([&] { return has_run; }));
}

TEST_F(LoopTest, ProcessThatKillsItselfRunsNothingMoreAndLosesItsObjectsLater) {
  const auto token = std::make_shared<int>();
  process.own_object(std::make_unique<std::shared_ptr<int>>(token));
  loop.post_task([&] {
    process.kill_process();
    EXPECT_EQ(token.use_count(), 2);
  });
  loop.post_task([] { ADD_FAILURE(); });
  world.run_for(1s);
  EXPECT_EQ(token.use_count(), 1);
}

TEST_F(LoopTest, WallClockJumpLeavesMonotonicTimeUnchanged) {
  const WallTime wall_time = loop.get_wall_time();
  const MonotonicTime monotonic_time = loop.get_monotonic_time();
  machine.shift_wall_clock(-1h);
  EXPECT_EQ(loop.get_wall_time(), wall_time - 1h);
  EXPECT_EQ(loop.get_monotonic_time(), monotonic_time);
}

}  // namespace
}  // namespace vrlog::environment
