#include "node_cluster.h"

namespace vrlog::control {
namespace {

std::uint64_t count_sessions(NodeCluster& cluster, std::uint32_t node) {
  return cluster.get_statistics(node).agent.session_count;
}

Json request_permit(NodeCluster& cluster, std::uint32_t caller, std::uint32_t node) {
  return cluster.call_admin(caller, "permit.request", {{"node_id", node}, {"build_id", "new"}});
}

// Bug 415. A further Register would wait in the same backlog as the answers that are late.
TEST(ControlSession, ResumesAfterLateAnswers) {
  NodeCluster cluster(5);
  cluster.initialize_cluster(1);
  const std::uint64_t session_count = count_sessions(cluster, 5);
  const auto set_blocked = [&](bool is_blocked) {
    cluster.world.get_fabric().set_link_blocked(cluster.get_node(1).machine,
                                                cluster.get_node(5).machine, is_blocked);
  };
  set_blocked(true);
  cluster.world.run_for(3s);
  ASSERT_EQ(cluster.get_statistics(5).control_primary, NodeId{});
  cluster.call_admin(1, "topic.create", {{"name", "late"}, {"assignments", {{1, 2, 3}}}});
  set_blocked(false);
  cluster.world.run_for(2s);
  const node::NodeStatistics statistics = cluster.get_statistics(5);
  EXPECT_EQ(statistics.control_primary, NodeId{1});
  EXPECT_EQ(statistics.agent.session_count, session_count);
  EXPECT_NE(statistics.metadata->find_topic("late"), nullptr);
}

TEST(DenseNode, ScrapeAndReportsTakeSeveralIterations) {
  constexpr std::uint32_t kPartitionCount = 900;
  node::NodeOptions options;
  options.storage.wal_size = 8 << 20;
  NodeCluster cluster(3, 3, options);
  cluster.initialize_cluster(1);
  const auto count_scrape_iterations = [&](std::uint64_t expected_replica_count) {
    environment::MachineOptions& machine = cluster.get_node(2).machine.get_options();
    machine.iteration_time = {1ms, 1ms};
    const Duration start_time = cluster.world.get_elapsed_time();
    const node::NodeStatistics statistics = cluster.get_statistics(2);
    machine = {};
    std::uint64_t replica_count = 0;
    for (const auto& [role, count] : statistics.shards.front().replicas.counts_by_role)
      replica_count += count;
    EXPECT_EQ(replica_count, expected_replica_count);
    return (cluster.world.get_elapsed_time() - start_time) / 1ms;
  };
  const auto initial_count = count_scrape_iterations(2);
  cluster.call_admin(1, "topic.create", {{"name", "wide"}, {"partitions", kPartitionCount}});
  cluster.wait_until_healthy();
  EXPECT_GE(count_scrape_iterations(2 + kPartitionCount), initial_count + 2);

  // The next control primary gets each node's reports in parts, and sends the leaders in parts.
  cluster.get_node(1).start_process();
  cluster.wait_until_healthy(2);
  cluster.wait_until_idle();
}

class LargeCluster : public testing::Test {
 protected:
  static constexpr std::uint32_t kNodeCount = 130;
  // It has no replica.
  static constexpr std::uint32_t kObserver = 50;

  LargeCluster() {
    cluster.initialize_cluster(1);
    cluster.world.run_for(3s);
  }

  // Counts what the control primary sends to kObserver.
  std::size_t count_packets(const auto& action) {
    std::size_t packet_count = 0;
    cluster.world.get_fabric().set_tap([&](const environment::Transmission& transmission) {
      if (transmission.source.host == cluster.get_node(1).machine.get_host() &&
          transmission.destination.host == cluster.get_node(kObserver).machine.get_host())
        ++packet_count;
    });
    action();
    cluster.world.get_fabric().set_tap(nullptr);
    return packet_count;
  }

  NodeId get_primary() { return cluster.get_statistics(kObserver).control_primary; }

  NodeCluster cluster{kNodeCount, 24};
};

// Bug 415. Each of 20 nodes runs for 0.5 s in every 3 s, as on a machine that is overloaded.
TEST_F(LargeCluster, FlappingNodesSlowTheRollAndCauseNoBroadcastStorm) {
  constexpr std::uint32_t kFirstFlappingNode = 100;
  constexpr std::uint32_t kFlappingCount = 20;
  constexpr Duration kStep = 150ms;
  constexpr Duration kDuration = 15s;
  ASSERT_EQ(request_permit(cluster, 1, 60).at("state"), "granted");
  const MetadataVersion version = cluster.get_statistics(1).metadata->version;
  const std::size_t packet_count = count_packets([&] {
    for (std::uint32_t step = 0; step < kDuration / kStep; ++step) {
      cluster.get_node(kFirstFlappingNode + (step % kFlappingCount)).process->set_paused(true);
      cluster.get_node(kFirstFlappingNode + ((step + 3) % kFlappingCount))
          .process->set_paused(false);
      cluster.world.run_for(kStep);
    }
  });
  // The answers to heartbeats, and the first few failures.
  EXPECT_LE(packet_count, (kDuration / 500ms) + 10);
  EXPECT_EQ(cluster.get_statistics(1).metadata->version, version) << "the roll was paused";
  EXPECT_EQ(request_permit(cluster, 1, 61).at("reason"),
            "some nodes answer the control primary late");

  for (std::uint32_t index = 0; index < kFlappingCount; ++index)
    cluster.get_node(kFirstFlappingNode + index).process->set_paused(false);
  cluster.call_admin(1, "permit.release", {{"node_id", 60}});
  cluster.world.run_for(7s);
  EXPECT_EQ(request_permit(cluster, 1, 61).at("state"), "granted");
  for (std::uint32_t index = 0; index < kFlappingCount; ++index)
    EXPECT_LE(count_sessions(cluster, kFirstFlappingNode + index), 2);

  // A node that stays silent still pauses the roll.
  cluster.get_node(70).machine.power_off();
  cluster.world.run_for(9s);
  EXPECT_EQ(cluster.call_admin(1, "upgrade.status").at("is_paused"), true);
}

TEST_F(LargeCluster, WaitingNodeAndItsPeersGetItsPermitWithoutAPoll) {
  cluster.call_admin(1, "topic.create", {{"name", "shared"}, {"assignments", {{60, 61, 62}}}});
  cluster.get_node(70).options.build_id = "new";
  cluster.get_node(70).start_process();
  cluster.wait_until_healthy();
  ASSERT_EQ(request_permit(cluster, 60, 60).at("state"), "granted");
  ASSERT_EQ(request_permit(cluster, 61, 61).at("state"), "waiting");
  cluster.world.run_for(1s);
  cluster.call_admin(60, "permit.release", {{"node_id", 60}});
  cluster.world.run_for(10ms);
  for (const std::uint32_t node : {61, 62}) {
    EXPECT_TRUE(cluster.get_statistics(node).metadata->find_node(NodeId{61})->has_upgrade_permit())
        << node;
  }
  // Its claim waits for no broadcast of later changes.
  ASSERT_EQ(request_permit(cluster, 80, 80).at("state"), "granted");
  const Duration claim_time = cluster.world.get_elapsed_time();
  EXPECT_EQ(request_permit(cluster, 61, 61).at("state"), "granted");
  EXPECT_LT(cluster.world.get_elapsed_time() - claim_time, 30ms);
}

TEST_F(LargeCluster, RollMovesTheControlRoleTwice) {
  std::vector primaries{get_primary()};
  const auto run_and_record = [&](Duration duration) {
    for (Duration time{}; time < duration; time += 250ms) {
      cluster.world.run_for(250ms);
      const NodeId primary = get_primary();
      if (primary != NodeId{} && primary != primaries.back()) primaries.push_back(primary);
    }
  };
  for (const std::uint32_t node : {1, 2, 3}) {
    cluster.poll_admin(kObserver, "permit.request", {{"node_id", node}, {"build_id", "new"}},
                       {{"state", "granted"}});
    run_and_record(1s);
    cluster.get_node(node).options.build_id = "new";
    cluster.get_node(node).start_process();
    run_and_record(node == 1 ? 8s : 3s);
  }
  EXPECT_EQ(primaries, (std::vector{NodeId{1}, NodeId{2}, NodeId{1}}));
}

TEST(DeferredPlan, ConcurrentCreationsSeeEachOther) {
  constexpr std::uint32_t kNodeCount = 36;
  NodeCluster cluster(kNodeCount);
  cluster.initialize_cluster(1);
  std::vector<Result<Json>> results;
  // The last one repeats a name.
  for (const int index : {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 0}) {
    cluster.get_node(2).node->call_admin(
        "topic.create", {{"name", fmt::format("topic-{}", index)}, {"partitions", 1}},
        [&](Result<Json> result) { results.push_back(std::move(result)); });
  }
  ASSERT_TRUE(cluster.world.run_until([&] { return results.size() == 12; }, 10s));
  EXPECT_EQ(std::ranges::count_if(results, [](const auto& result) { return !result; }), 1);
  const Json status = cluster.wait_until_healthy();
  for (const Json& node : status.at("nodes"))
    EXPECT_EQ(node.at("replica_count"), node.at("node_id") <= 3 ? 2 : 1) << node.at("node_id");
}

}  // namespace
}  // namespace vrlog::control
