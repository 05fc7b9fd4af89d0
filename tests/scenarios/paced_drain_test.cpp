#include "node_cluster.h"
#include "replica/schedule/pacer.h"

namespace vrlog::control {
namespace {

class ManyPrimaries : public testing::Test {
 protected:
  ManyPrimaries() {
    cluster.initialize_cluster(600);
    cluster.world.run_for(3s);
  }

  std::ptrdiff_t count_primaries(std::uint32_t node) {
    return std::ranges::count_if(
        cluster.call_admin(node, "node.status").at("replicas"), [](const Json& replica) {
          return replica.at("topic") == "events" && replica.at("role") == "primary";
        });
  }

  NodeCluster cluster{3};
};

TEST_F(ManyPrimaries, AreHandedOverInBatches) {
  ASSERT_EQ(count_primaries(2), 200);
  TestNode& node = cluster.get_node(2);
  bool is_drained = false;
  node.process->get_loop().post_task([&] {
    node.node->drain_primaries(5s,
                               [&](const Result<>& result) { is_drained = result.has_value(); });
  });
  const Duration sweep_duration = 600 * replica::get_time_per_replica(600);
  cluster.world.run_for(sweep_duration / 2);
  const std::ptrdiff_t primary_count = count_primaries(2);
  EXPECT_GT(primary_count, 50);
  EXPECT_LT(primary_count, 150);
  cluster.world.run_for((sweep_duration / 2) + 40ms);
  EXPECT_TRUE(is_drained);
}

TEST_F(ManyPrimaries, FailOverWithoutPacing) {
  cluster.get_node(2).kill_process();
  cluster.world.run_for(40ms);
  EXPECT_EQ(count_primaries(1) + count_primaries(3), 600);
}

}  // namespace
}  // namespace vrlog::control
