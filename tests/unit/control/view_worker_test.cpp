#include "control/primary/view_worker.h"
#include "control/primary/placement_planner.h"
#include "control_model/model_cluster.h"
#include "environment/world.h"

namespace vrlog::control {
namespace {

class BackgroundPlanning : public testing::Test {
 protected:
  std::size_t count_moving_groups() const {
    std::size_t moving_count = 0;
    cluster.get_metadata().for_each_group([&](GroupId /*group*/, const Assignment& assignment) {
      if (assignment.is_moving()) ++moving_count;
    });
    return moving_count;
  }

  environment::World world;
  io::EventLoop& loop = world.add_machine("primary").start_process().get_loop();
  ModelCluster cluster{6, 6};
  PlacementPlanner planner{loop, cluster.view, [] { return true; }, [] {}};
};

TEST_F(BackgroundPlanning, OneIterationCopiesABoundedNumberOfGroups) {
  constexpr std::uint32_t kPartitionCount = 3 * ViewWorker::kGroupsPerIteration;
  cluster.create_topic("events", kPartitionCount, 3);
  ViewWorker worker(loop, cluster.view);
  std::optional<std::size_t> early_count;
  worker.submit_job([&](const ClusterView& copy) -> Task {
    early_count = 0;
    for (std::uint32_t index = 0; index < kPartitionCount; ++index) {
      if (copy.find_serving_report({kFirstUserTopic, index})->stored_size == 0) ++*early_count;
    }
    return [] {};
  });
  for (auto& [group, size] : cluster.stored_sizes) size = 1;
  cluster.report_groups();
  ASSERT_TRUE(world.run_until([&] { return early_count.has_value(); }));
  // The control group is the first.
  EXPECT_EQ(early_count, ViewWorker::kGroupsPerIteration - 1);
}

TEST_F(BackgroundPlanning, DiscardsThePlanForANodeThatHasReturned) {
  cluster.create_topic("events", 8, 3);
  // A running rebalance makes the round take its full copy at once.
  cluster.call_operation("rebalance.start");
  cluster.stop_node(6);
  cluster.view.now += 1h;
  planner.handle_tick();
  cluster.start_node(6);
  world.run_for(1s);
  EXPECT_EQ(count_moving_groups(), 0);
  cluster.stop_node(6);
  cluster.view.now += 1000 * 24h;
  planner.handle_tick();
  world.run_for(1s);
  EXPECT_EQ(count_moving_groups(), 4);
}

TEST_F(BackgroundPlanning, StartsNoMoveAfterAPause) {
  cluster.create_topic("events", 28, 3);
  cluster.start_node(7);
  cluster.call_operation("rebalance.start");
  planner.handle_tick();
  cluster.call_operation("rebalance.pause");
  world.run_for(1s);
  EXPECT_EQ(count_moving_groups(), 0);
}

}  // namespace
}  // namespace vrlog::control
