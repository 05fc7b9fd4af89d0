#include "node_cluster.h"

namespace vrlog::control {
namespace {

using environment::RestoreLevel;

Result<Json> wait_for_exit(NodeCluster& cluster, const TestNode& node) {
  if (!cluster.world.run_until([&] { return node.exit_error.has_value(); }, 20s))
    return Json("the node is still running");
  return tl::make_unexpected(*node.exit_error);
}

TEST(Init, NoNodeFoundsAClusterByItself) {
  NodeCluster cluster(3);
  cluster.world.run_for(30s);
  EXPECT_TRUE(
      has_error(cluster.try_admin(1, "cluster.status"), ErrorCode::kUnavailable, "cluster init"));
}

TEST(Init, WorksThroughAnyNodeAndOnlyOnce) {
  NodeCluster cluster(7, 5);
  EXPECT_EQ(cluster.call_admin(7, "cluster.init")["control_nodes"], Json({1, 2, 3, 4, 5}));
  cluster.add_machine(8).start_process();
  for (std::uint32_t node = 8; node >= 1; --node) {
    EXPECT_TRUE(has_error(cluster.try_admin(node, "cluster.init", {{"control_nodes", {node}}}),
                          ErrorCode::kAlreadyExists));
  }
  cluster.poll_admin(8, "cluster.status", {}, {{"live_node_count", 8}, {"is_healthy", true}});
}

TEST(Init, OnlyOneOfConcurrentAttemptsSucceeds) {
  NodeCluster cluster(6);
  std::vector<bool> outcomes;
  for (const int node : {4, 5, 6}) {
    cluster.get_node(node).node->call_admin(
        "cluster.init", {{"control_nodes", {node}}, {"force", true}},
        [&](const Result<Json>& result) { outcomes.push_back(result.has_value()); });
  }
  ASSERT_TRUE(cluster.world.run_until([&] { return outcomes.size() == 3; }));
  EXPECT_EQ(std::ranges::count(outcomes, true), 1);
  cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 6}});
}

TEST(Init, IsRefusedOnAnEmptyNodeWhileASeedIsDown) {
  NodeCluster cluster(3);
  cluster.initialize_cluster();
  for (const int node : {1, 2, 3}) cluster.get_node(node).kill_process();
  cluster.get_node(1).wipe_disk();
  cluster.get_node(1).start_process();
  EXPECT_TRUE(has_error(cluster.try_admin(1, "cluster.init", {{"control_nodes", {1}}}),
                        ErrorCode::kUnavailable, "every seed"));
}

// Bug 4911.
TEST(Init, IsRefusedOnEmptySeedsWhileAMemberRuns) {
  NodeCluster cluster(4);
  cluster.initialize_cluster();
  for (const int node : {1, 2, 3}) cluster.get_node(node).kill_process();
  for (const int node : {1, 2, 3}) {
    cluster.get_node(node).wipe_disk();
    cluster.get_node(node).start_process();
  }
  cluster.world.run_for(3s);
  EXPECT_TRUE(has_error(cluster.try_admin(1, "cluster.init"), ErrorCode::kAlreadyExists, "node 4"));
  cluster.get_node(4).kill_process();
  EXPECT_TRUE(cluster.try_admin(1, "cluster.init"));
}

TEST(Registration, RefusesADuplicateNodeIdOfASeedOrAnyOtherNode) {
  NodeCluster cluster(4);
  cluster.initialize_cluster();
  const Json version = cluster.wait_until_healthy()["metadata_version"];
  for (const int node_id : {1, 4}) {
    TestNode& duplicate = cluster.add_machine(node_id);
    duplicate.options.seeds = {cluster.get_node(2).options.peer_advertised_address};
    duplicate.start_process();
    EXPECT_TRUE(has_error(wait_for_exit(cluster, duplicate), ErrorCode::kRefused, "is in use"));
  }
  EXPECT_EQ(cluster.wait_until_healthy()["metadata_version"], version);
}

TEST(Registration, RefillsEachNodeInTurnAfterItsDiskIsWiped) {
  NodeCluster cluster(4);
  cluster.initialize_cluster();
  for (std::uint32_t index = 1; index <= 4; ++index) {
    TestNode& node = cluster.get_node(index);
    node.kill_process();
    node.wipe_disk();
    node.options.seeds.resize(index == 1 ? 2 : 1);
    node.start_process();
    cluster.wait_until_healthy(index);
  }
  EXPECT_EQ(cluster.call_admin(1, "topic.describe",
                               {{"name", "events"}})["partitions"][0]["membership_epoch"],
            3);
}

TEST(Registration, AcceptsAReplacementMachineOnceTheOldOneIsSilent) {
  NodeCluster cluster(4);
  cluster.initialize_cluster();
  cluster.get_node(4).machine.power_off();
  cluster.add_machine(4).start_process();
  EXPECT_EQ(cluster.wait_until_healthy(5)["nodes"][3]["peer_address"], "host-5:9093");
}

TEST(Registration, DetectsADiskRollbackAfterARestartOfAllNodes) {
  NodeCluster cluster(4, 4);
  cluster.initialize_cluster();
  TestNode& node = cluster.get_node(4);
  const environment::DiskImage image = node.machine.get_file_system().capture_image();
  cluster.call_admin(1, "topic.create", {{"name", "later"}, {"partitions", 40}});
  cluster.world.run_for(15s);
  for (const int index : {1, 2, 3, 4}) cluster.get_node(index).kill_process();
  node.machine.power_off();
  node.machine.get_file_system().restore_image(image, RestoreLevel::kBlock);
  for (const int index : {1, 2, 3, 4}) cluster.get_node(index).start_process();
  EXPECT_TRUE(has_error(wait_for_exit(cluster, node), ErrorCode::kRestartRequired,
                        "the control group has heard"));
  node.start_process();
  cluster.wait_until_healthy(4);
}

TEST(Registration, FindsAControlGroupThatMovedWhileTheNodeWasDown) {
  NodeCluster cluster(7);
  cluster.initialize_cluster();
  cluster.get_node(7).kill_process();
  cluster.poll_admin(4, "cluster.set_control_nodes", {{"control_nodes", {4, 5, 6}}});
  for (const int node : {1, 2, 3}) cluster.get_node(node).kill_process();
  cluster.get_node(7).start_process();
  cluster.poll_admin(7, "cluster.status", {},
                     {{"has_control_quorum", true}, {"live_node_count", 4}});
}

TEST(ControlGroup, GrowsTheConsumerOffsetsWithItself) {
  NodeCluster cluster(5);
  cluster.initialize_cluster();
  EXPECT_EQ(cluster.call_admin(1, "topic.create_consumer_offsets")["replica_count"], 3);
  cluster.wait_until_healthy();
  cluster.poll_admin(1, "cluster.set_control_nodes", {{"control_nodes", {1, 2, 3, 4, 5}}});
  cluster.poll_admin(1, "cluster.status", {}, {{"moving_group_count", 0}});
  const Json topic = cluster.call_admin(1, "topic.describe", {{"name", "__consumer_offsets"}});
  EXPECT_EQ(topic["partitions"][0]["replicas"].size(), 5);
}

TEST(Registration, RefusesTheDiskOfADecommissionedControlPrimary) {
  NodeCluster cluster(4);
  cluster.initialize_cluster();
  cluster.poll_admin(2, "node.decommission", {{"node_id", 1}});
  TestNode& node = cluster.get_node(1);
  node.start_process();
  EXPECT_TRUE(has_error(wait_for_exit(cluster, node), ErrorCode::kRefused, "decommissioned"));
  EXPECT_EQ(cluster.wait_until_healthy(2)["node_count"], 3);
  node.kill_process();
  node.wipe_disk();
  node.start_process();
  EXPECT_EQ(cluster.wait_until_healthy(1)["node_count"], 4);
}

}  // namespace
}  // namespace vrlog::control
