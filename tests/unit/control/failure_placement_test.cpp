// Plans beside nodes that are down, full or unreported. Node n is in rack (n - 1) mod 3.
#include "control/policy/layout.h"
#include "control/policy/repair.h"
#include "control_model/model_cluster.h"

namespace vrlog::control {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class FailurePlacement : public testing::Test {
 protected:
  void create_topic(const std::vector<int>& nodes) {
    cluster.call_operation("topic.create", {{"name", "t"},
                                            {"partitions", 1},
                                            {"replicas", nodes.size()},
                                            {"assignments", Json::array({nodes})}});
    cluster.report_groups();
  }

  std::vector<std::uint32_t> list_targets(std::uint32_t partition = 0) const {
    std::vector<std::uint32_t> nodes;
    for (const NodeId node :
         cluster.get_metadata().find_assignment({kFirstUserTopic, partition})->target_nodes)
      nodes.push_back(node.value);
    return nodes;
  }

  void stop_nodes(const std::vector<std::uint32_t>& nodes) {
    for (const std::uint32_t node : nodes) cluster.stop_node(node);
  }

  void repair_after(Duration duration) {
    cluster.view.now += duration;
    repair_assignments(cluster.view);
  }

  void fill_disk(std::uint32_t node) {
    cluster.view.merge_reports(NodeId{node}, {.node = {.is_disk_full = true}});
  }

  ModelCluster cluster{9, 3};
};

// Bug 4226.
TEST_F(FailurePlacement, NewPartitionsUseOnlyTheDownNodesThatARackNeeds) {
  cluster.call_operation("node.drain", {{"node_id", 5}});
  stop_nodes({3, 6, 9, 4});
  fill_disk(7);
  cluster.create_topic("t", 30, 3);
  std::map<std::uint32_t, int> replica_counts;
  for (std::uint32_t partition = 0; partition < 30; ++partition) {
    for (const std::uint32_t node : list_targets(partition)) ++replica_counts[node];
  }
  const std::map<std::uint32_t, int> expected{{1, 30}, {2, 15}, {8, 15}, {3, 10}, {6, 10}, {9, 10}};
  EXPECT_EQ(replica_counts, expected);
}

TEST(TwoRackPlacement, NewPartitionsHaveAMajorityBesideADownRack) {
  ModelCluster cluster(4, 2);
  for (const std::uint32_t node : {2, 4}) cluster.stop_node(node);
  cluster.create_topic("t", 8, 3);
  for (std::uint32_t partition = 0; partition < 8; ++partition)
    EXPECT_NE(cluster.view.find_serving_report({kFirstUserTopic, partition}), nullptr);
}

// Bug 4228.
TEST_F(FailurePlacement, NoPlanPrecedesTheReportsOfAllNodes) {
  create_topic({4});
  cluster.view.set_liveness(NodeId{7}, Liveness::kUnknown);
  const std::map<std::string, Json> calls{
      {"node.decommission", {{"node_id", 4}}},
      {"partition.move", {{"topic", "t"}, {"partition", 0}, {"nodes", {7}}}},
      {"topic.alter", {{"name", "t"}, {"replicas", 3}}},
      {"rebalance.start", Json::object()}};
  for (const auto& [operation, arguments] : calls) {
    EXPECT_TRUE(has_error(cluster.try_operation(operation, arguments), ErrorCode::kUnavailable,
                          "node 7 has not reported"));
  }
  EXPECT_THAT(list_targets(), ElementsAre(4));
  stop_nodes({7});
  cluster.call_operation("topic.alter", {{"name", "t"}, {"replicas", 3}});
  EXPECT_EQ(list_targets().size(), 3);
}

// Bug 4227.
TEST_F(FailurePlacement, EvictionSurvivesAControlFailover) {
  stop_nodes({3});
  repair_after(31min);
  cluster.view.clear_observations();
  for (std::uint32_t node = 1; node <= 9; ++node)
    cluster.view.set_liveness(NodeId{node}, node == 3 ? Liveness::kDown : Liveness::kUp);
  EXPECT_THAT(list_evicted_nodes(cluster.view), ElementsAre(NodeId{3}));
  cluster.start_node(3);
  repair_after(1s);
  stop_nodes({3});
  EXPECT_THAT(list_evicted_nodes(cluster.view), IsEmpty());
}

// Bug 5209.
TEST_F(FailurePlacement, DelayStartsAgainWhenARackReturns) {
  create_topic({4, 5, 6});
  stop_nodes({3, 6, 9});
  repair_after(1h);
  cluster.start_node(3);
  repair_after(29min);
  EXPECT_THAT(list_targets(), ElementsAre(4, 5, 6));
  repair_after(2min);
  EXPECT_THAT(list_targets(), ElementsAre(4, 5, 3));
}

// Bug 2221.
TEST_F(FailurePlacement, DecommissionAwaitsALostNodeOfItsRack) {
  create_topic({4, 5, 6});
  stop_nodes({1, 7});
  repair_after(31min);
  cluster.finish_moves();
  EXPECT_THAT(cluster.call_operation("node.decommission", {{"node_id", 4}}),
              ContainsText("has no destination yet"));
  repair_after(1s);
  EXPECT_THAT(list_targets(), ElementsAre(4, 5, 6));
  cluster.call_operation("node.decommission", {{"node_id", 4}, {"force", true}});
  EXPECT_THAT(list_targets(), testing::Not(testing::Contains(4)));
}

// Bug 4247.
TEST_F(FailurePlacement, DecommissionOfADownNodeAwaitsNoLostNode) {
  create_topic({4, 5, 6});
  stop_nodes({1, 7});
  repair_after(31min);
  cluster.finish_moves();
  stop_nodes({4});
  cluster.call_operation("node.decommission", {{"node_id", 4}});
  repair_after(1s);
  EXPECT_THAT(list_targets(), testing::Not(testing::Contains(4)));
}

// Bug 5210.
TEST_F(FailurePlacement, CancelledCopyKeepsTheMemberOfItsRack) {
  create_topic({4, 5, 6});
  cluster.call_operation("partition.move",
                         {{"topic", "t"}, {"partition", 0}, {"nodes", {4, 8, 9}}});
  fill_disk(8);
  repair_after(1s);
  EXPECT_THAT(list_targets(), UnorderedElementsAre(4, 5, 9));
}

}  // namespace
}  // namespace vrlog::control
