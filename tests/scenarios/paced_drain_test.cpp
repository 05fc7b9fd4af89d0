#include "fault_cluster.h"
#include "replica/schedule/pacer.h"

namespace vrlog::control {
namespace {

std::ptrdiff_t count_primaries(NodeCluster& cluster, std::uint32_t node,
                               const std::string& topic = "events") {
  return std::ranges::count_if(
      cluster.call_admin(node, "node.status").at("replicas"), [&](const Json& replica) {
        return replica.at("topic") == topic && replica.at("role") == "primary";
      });
}

class ManyPrimaries : public testing::Test {
 protected:
  ManyPrimaries() {
    cluster.initialize_cluster(600);
    cluster.world.run_for(3s);
  }

  NodeCluster cluster{3};
};

TEST_F(ManyPrimaries, AreHandedOverInBatches) {
  ASSERT_EQ(count_primaries(cluster, 2), 200);
  TestNode& node = cluster.get_node(2);
  bool is_drained = false;
  node.process->get_loop().post_task([&] {
    node.node->drain_primaries(5s,
                               [&](const Result<>& result) { is_drained = result.has_value(); });
  });
  const Duration sweep_duration = 600 * replica::get_time_per_replica(600);
  cluster.world.run_for(sweep_duration / 2);
  const std::ptrdiff_t primary_count = count_primaries(cluster, 2);
  EXPECT_GT(primary_count, 50);
  EXPECT_LT(primary_count, 150);
  cluster.world.run_for((sweep_duration / 2) + 40ms);
  EXPECT_TRUE(is_drained);
}

class ManyBusyPrimaries : public testing::Test {
 protected:
  static constexpr int kPartitionCount = 600;

  ManyBusyPrimaries() {
    std::vector<NodeIds> assignments;
    for (NodeIds nodes{1, 2, 3}; std::ssize(assignments) < kPartitionCount;) {
      assignments.push_back(nodes);
      std::ranges::rotate(nodes, nodes.begin() + 1);
    }
    cluster.create_topic("wide", assignments);
    cluster.run_for(1s);
    for (int index = 0; index < kPartitionCount; ++index)
      cluster.retry_request(assignments[index].front(), make_append("first", "wide", index));
    cluster.run_for(1s);
  }

  FaultCluster cluster;
};

TEST_F(ManyBusyPrimaries, FailOverWithoutPacing) {
  ASSERT_EQ(count_primaries(cluster, 2, "wide"), kPartitionCount / 3);
  cluster.kill_nodes({2});
  cluster.world.run_for(40ms);
  EXPECT_EQ(count_primaries(cluster, 1, "wide") + count_primaries(cluster, 3, "wide"),
            kPartitionCount);
}

// The pause stands for a slow handshake.
TEST(Drain, WaitsForRequestLanesUpToFailureTimeout) {
  for (const Duration pause : {300ms, 2000ms}) {
    FaultCluster cluster;
    cluster.set_paused({2}, true);
    TestNode& node = cluster.get_node(1);
    bool is_prepared = false;
    node.process->get_loop().post_task(
        [&] { node.node->prepare_forwarding([&] { is_prepared = true; }); });
    cluster.run_for(300ms);
    EXPECT_FALSE(is_prepared);
    cluster.run_for(pause - 300ms);
    EXPECT_EQ(is_prepared, pause > node.options.replica.failure_timeout);
    cluster.set_paused({2}, false);
    cluster.run_for(20ms);
    EXPECT_TRUE(is_prepared);
  }
}

// A sweep reaches the partitions in the order of their indexes.
class ManyIdlePrimaries : public testing::Test {
 protected:
  static constexpr int kPartitionCount = 400;
  static constexpr int kBusyPartition = kPartitionCount - 1;

  ManyIdlePrimaries() {
    cluster.create_topic("wide", std::vector<NodeIds>(kPartitionCount, {3, 2, 1}));
    cluster.retry_request(3, make_append("first", "wide", kBusyPartition));
    cluster.run_for(5s);
  }

  static FaultClusterOptions make_options() {
    FaultClusterOptions options;
    options.node_options.idle_audit_rate = 0;
    return options;
  }

  std::set<int> list_led_partitions(int node) {
    std::set<int> partitions;
    const Json status = cluster.call_admin(node, "node.status");
    for (const Json& replica : status.at("replicas")) {
      if (replica.at("topic") == "wide" && replica.at("role") == "primary")
        partitions.insert(replica.at("partition").get<int>());
    }
    return partitions;
  }

  void expect_busy_partition_to_move_first() {
    cluster.wait_until([&] { return !list_led_partitions(2).empty(); }, "a new primary");
    cluster.run_for(10ms);
    const std::set<int> partitions = list_led_partitions(2);
    EXPECT_TRUE(partitions.contains(kBusyPartition));
    EXPECT_FALSE(partitions.contains(kBusyPartition - 1));
    cluster.run_for(200ms);
    EXPECT_EQ(list_led_partitions(2).size(), kPartitionCount);
  }

  FaultCluster cluster{make_options()};
};

TEST_F(ManyIdlePrimaries, FailOverAfterBusyOneInCrash) {
  cluster.kill_nodes({3});
  expect_busy_partition_to_move_first();
}

TEST_F(ManyIdlePrimaries, FailOverAfterBusyOneInPowerLoss) {
  cluster.power_off_nodes({3});
  cluster.run_for(400ms);
  expect_busy_partition_to_move_first();
}

TEST_F(ManyIdlePrimaries, AreHandedOverAfterBusyOne) {
  TestNode& node = cluster.get_node(3);
  node.process->get_loop().post_task(
      [&] { node.node->drain_primaries(5s, [](const Result<>& /*result*/) {}); });
  expect_busy_partition_to_move_first();
}

TEST_F(ManyIdlePrimaries, FailOverAtTheirFirstRequest) {
  cluster.kill_nodes({3});
  const Duration start_time = cluster.world.get_elapsed_time();
  cluster.retry_request(1, make_append("first", "wide", kBusyPartition - 1));
  EXPECT_LT(cluster.world.get_elapsed_time() - start_time, 40ms);
}

}  // namespace
}  // namespace vrlog::control
