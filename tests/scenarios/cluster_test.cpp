#include "node_cluster.h"

namespace vrlog::control {
namespace {

TEST(Cluster, StatusExplainsALostControlQuorumAfterARestart) {
  NodeCluster cluster(6);
  cluster.initialize_cluster();
  cluster.get_node(2).kill_process();
  cluster.get_node(3).machine.power_off();
  cluster.get_node(5).start_process();
  for (const int node : {1, 5}) {
    const Json status = cluster.call_admin(node, "cluster.status");
    EXPECT_EQ(status["has_control_quorum"], false);
    EXPECT_EQ(status["live_node_count"], 4);
    EXPECT_THAT(status["restart_blockers"], ContainsText("node 3 is down"));
  }
  EXPECT_TRUE(has_error(cluster.try_admin(5, "topic.create", {{"name", "t"}}),
                        ErrorCode::kUnavailable, "no quorum"));
  cluster.get_node(2).start_process();
  cluster.get_node(3).start_process();
  EXPECT_EQ(cluster.wait_until_healthy(5)["topic_count"], 1);
}

TEST(Cluster, NodesLeaveAControlPrimaryThatIsPartitionedFromItsBackups) {
  NodeCluster cluster(6);
  cluster.initialize_cluster();
  for (const int node : {2, 3}) cluster.set_partitioned(1, node, true);
  cluster.poll_admin(2, "cluster.status", {},
                     {{"has_control_quorum", true}, {"live_node_count", 5}});
  cluster.call_admin(6, "topic.create", {{"name", "t"}});
  cluster.world.get_fabric().heal_partitions();
  EXPECT_EQ(cluster.wait_until_healthy()["topic_count"], 2);
}

TEST(Cluster, NodesThatWaitForInitReuseTheirConnectionsToTheSeeds) {
  NodeCluster cluster(12);
  std::set<std::uint64_t> connection_ids;
  cluster.world.get_fabric().set_tap([&](const environment::Transmission& transmission) {
    connection_ids.insert(transmission.connection_id);
  });
  cluster.world.run_for(5s);
  const std::size_t initial_count = connection_ids.size();
  cluster.world.run_for(10s);
  cluster.world.get_fabric().set_tap(nullptr);
  EXPECT_EQ(connection_ids.size(), initial_count);
  cluster.initialize_cluster();
}

TEST(Cluster, AControlFailoverNeedsNoNewConnection) {
  NodeCluster cluster(60, 6);
  cluster.initialize_cluster(6);
  cluster.world.run_for(5s);
  std::set<std::uint64_t> connection_ids;
  cluster.world.get_fabric().set_tap([&](const environment::Transmission& transmission) {
    // Attempts to reach the killed node are refused.
    if (transmission.destination.host != "host-1")
      connection_ids.insert(transmission.connection_id);
  });
  cluster.world.run_for(5s);
  const std::size_t initial_count = connection_ids.size();
  const std::uint64_t session_count = cluster.get_statistics(60).agent.session_count;
  cluster.get_node(1).kill_process();
  cluster.poll_admin(60, "cluster.status", {},
                     {{"live_node_count", 59}, {"has_control_quorum", true}});
  cluster.world.get_fabric().set_tap(nullptr);
  EXPECT_GT(cluster.get_statistics(60).agent.session_count, session_count);
  EXPECT_EQ(connection_ids.size(), initial_count);
}

TEST(Cluster, WorksOverASlowNetworkAndSlowDisks) {
  node::NodeOptions options;
  options.replica.failure_timeout = 3s;
  NodeCluster cluster(4, 3, options);
  cluster.world.get_fabric().get_options().latency = {.min = 80ms, .max = 120ms};
  for (const int node : {1, 2, 3, 4})
    cluster.get_node(node).machine.get_options().disk_latency = {.min = 10ms, .max = 30ms};
  cluster.initialize_cluster();
  EXPECT_EQ(cluster.wait_until_healthy(4)["topic_count"], 1);
}

TEST(Cluster, ADrainHoldsItsPermitUntilTheNodeHasRestarted) {
  NodeCluster cluster(3);
  cluster.initialize_cluster();
  cluster.poll_admin(2, "node.drain", {{"node_id", 1}});
  EXPECT_EQ(cluster.wait_until_healthy()["nodes"][0]["primary_count"], 0);
  EXPECT_THAT(cluster.call_admin(2, "node.drain", {{"node_id", 2}}), ContainsText("node 1 holds"));
  cluster.get_node(1).start_process();
  cluster.poll_admin(2, "cluster.status", {}, {{"is_restart_safe", true}});
  cluster.world.run_for(3s);
  const Json node = cluster.wait_until_healthy()["nodes"][0];
  EXPECT_GE(node["primary_count"], 2);
  EXPECT_EQ(node["is_draining"], false);
}

TEST(Cluster, PrimariesReturnWithinFiveSecondsOfARollAndThenStay) {
  NodeCluster cluster(3);
  cluster.initialize_cluster(120);
  for (const int node : {1, 2, 3}) {
    cluster.get_node(node).kill_process();
    cluster.world.run_for(1s);
    cluster.get_node(node).start_process();
    cluster.poll_admin(node, "node.status", {}, {{"is_ready", true}});
  }
  cluster.world.run_for(5s);
  const auto list_leader_epochs = [&] {
    std::vector<int> epochs;
    const Json topic = cluster.call_admin(1, "topic.describe", {{"name", "events"}});
    for (const Json& partition : topic.at("partitions")) {
      EXPECT_EQ(partition.at("leader"), partition.at("target_nodes").at(0));
      epochs.push_back(partition.at("leader_epoch"));
    }
    return epochs;
  };
  const std::vector<int> expected_epochs = list_leader_epochs();
  cluster.world.run_for(2min);
  EXPECT_EQ(list_leader_epochs(), expected_epochs);
}

TEST(Cluster, GrowsChangesReplicaCountsAndRebuildsALostNode) {
  node::NodeOptions options;
  options.control.rereplication_delay = 5s;
  NodeCluster cluster(3, 6, options);
  cluster.initialize_cluster(12);
  for (const int node : {4, 5, 6}) cluster.add_machine(node).start_process();
  cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 6}});
  EXPECT_EQ(cluster.call_admin(5, "rebalance.start")["move_count"], 18);
  cluster.poll_admin(5, "rebalance.status", {});
  EXPECT_EQ(cluster.wait_until_healthy()["nodes"][5]["replica_count"], 6);

  cluster.call_admin(5, "topic.alter", {{"name", "events"}, {"replicas", 5}});
  cluster.wait_until_healthy();
  cluster.get_node(1).machine.power_off();
  cluster.poll_admin(5, "cluster.status", {},
                     {{"live_node_count", 5}, {"unhealthy_group_count", 0}});
  cluster.poll_admin(5, "node.decommission", {{"node_id", 1}});
  EXPECT_EQ(cluster.wait_until_healthy(5)["nodes"][0]["replica_count"], 13);
}

// The schemas of this build are defined for every version, so the nodes can declare a second one.
node::NodeOptions set_max_version(node::NodeOptions options, std::uint16_t version) {
  options.format_versions = {format::kFormat1, FormatVersion{version}};
  options.replica.readable_versions = options.format_versions;
  return options;
}

void roll_back_node(TestNode& node) {
  node.options = set_max_version(node.options, 1);
  node.start_process();
}

TEST(Cluster, ANodeThatMissedARevertRegistersWithOlderBuilds) {
  NodeCluster cluster(3, 3, set_max_version({}, 2));
  cluster.initialize_cluster();
  cluster.poll_admin(1, "upgrade.finalize", {});
  cluster.get_node(3).kill_process();
  cluster.poll_admin(1, "upgrade.revert", {{"format_version", 1}});
  for (const int node : {1, 2}) roll_back_node(cluster.get_node(node));
  cluster.get_node(3).start_process();
  cluster.poll_admin(3, "cluster.status", {},
                     {{"has_control_quorum", true}, {"live_node_count", 3}});
  cluster.wait_until_healthy(3);
}

TEST(Cluster, FinalizesRevertsWithANodeDownAndRollsBack) {
  NodeCluster cluster(3, 3, set_max_version({}, 2));
  cluster.initialize_cluster();
  cluster.poll_admin(1, "upgrade.finalize", {});
  EXPECT_EQ(cluster.call_admin(1, "upgrade.status")["groups_by_format"],
            Json::parse(R"([{"format_version": 2, "group_count": 7}])"));

  TestNode& old_node = cluster.add_machine(4);
  roll_back_node(old_node);
  ASSERT_TRUE(cluster.world.run_until([&] { return old_node.exit_error.has_value(); }, 10s));
  EXPECT_EQ(old_node.exit_error->code, ErrorCode::kUnsupportedVersion);

  cluster.get_node(3).kill_process();
  EXPECT_EQ(cluster.poll_admin(1, "upgrade.revert", {{"format_version", 1}})["down_nodes"],
            Json::array({3}));
  cluster.get_node(3).start_process();
  cluster.wait_until_healthy(3);
  cluster.poll_admin(1, "upgrade.revert", {{"format_version", 1}});
  for (const int node : {1, 2, 3}) {
    roll_back_node(cluster.get_node(node));
    cluster.wait_until_healthy(node);
  }
}

// Returns the bytes that the median node sends in one idle second.
std::size_t measure_idle_traffic(NodeCluster& cluster) {
  std::map<std::string, std::size_t> sizes;
  cluster.world.get_fabric().set_tap([&](const environment::Transmission& transmission) {
    sizes[transmission.source.host] += transmission.bytes.size();
  });
  cluster.world.run_for(1s);
  cluster.world.get_fabric().set_tap(nullptr);
  std::vector<std::size_t> values(sizes.size());
  std::ranges::transform(sizes, values.begin(), [](const auto& entry) { return entry.second; });
  std::ranges::sort(values);
  return values[values.size() / 2];
}

TEST(Fleet, OfAThousandNodesHasFlatTrafficAndFailsOverWithoutSnapshots) {
  NodeCluster small_cluster(30, 24);
  small_cluster.initialize_cluster(60);
  const std::size_t expected_traffic = measure_idle_traffic(small_cluster);

  NodeCluster cluster(1000, 24);
  cluster.initialize_cluster(2000);
  const std::size_t traffic = measure_idle_traffic(cluster);
  RecordProperty("idle_bytes_per_second", fmt::format("{} and {}", expected_traffic, traffic));
  EXPECT_LE(traffic, 1.2 * expected_traffic);

  cluster.get_node(1).kill_process();
  cluster.poll_admin(500, "cluster.status", {},
                     {{"live_node_count", 999}, {"has_control_quorum", true}});
  const AgentStatistics statistics = cluster.get_statistics(1000).agent;
  EXPECT_EQ(statistics.snapshot_count, 1);
  EXPECT_EQ(statistics.leader_lookup_count, 0);
}

}  // namespace
}  // namespace vrlog::control
