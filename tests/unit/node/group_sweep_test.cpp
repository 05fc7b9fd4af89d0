#include "node/replica/group_sweep.h"

#include <gmock/gmock.h>

#include "environment/world.h"

namespace vrlog::node {
namespace {

using testing::ElementsAre;

class GroupSweepTest : public testing::Test {
 protected:
  GroupSweepTest() {
    for (std::uint32_t index = 0; index < 5; ++index) groups.insert({kFirstUserTopic, index});
  }

  void start_sweep() {
    indexes.clear();
    sweep.start_sweep([this](GroupId group) { indexes.push_back(group.partition); });
  }

  environment::World world;
  absl::btree_set<GroupId> groups;
  GroupSweep sweep{world.add_machine("node").start_process().get_loop(),
                   groups,
                   {.batch_size = 2, .interval = 10ms}};
  std::vector<std::uint32_t> indexes;
};

TEST_F(GroupSweepTest, VisitsOneBatchAtOnceAndOneInEachInterval) {
  start_sweep();
  EXPECT_THAT(indexes, ElementsAre(0, 1));
  world.run_for(15ms);
  EXPECT_THAT(indexes, ElementsAre(0, 1, 2, 3));
  EXPECT_TRUE(sweep.is_running());
  world.run_for(10ms);
  EXPECT_THAT(indexes, ElementsAre(0, 1, 2, 3, 4));
  EXPECT_FALSE(sweep.is_running());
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

}  // namespace
}  // namespace vrlog::node
