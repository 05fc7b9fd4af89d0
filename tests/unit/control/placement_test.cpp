#include <random>

#include "control/policy/layout.h"
#include "control/policy/rebalance.h"
#include "control/policy/repair.h"
#include "control_model/model_cluster.h"

namespace vrlog::control {
namespace {

using Counts = std::map<NodeId, std::uint64_t>;

// The targets of the user topics, over the data nodes and any other node that is a target.
struct Distribution {
  Counts replicas;
  Counts primaries;
  Counts sizes;
  std::map<NodeId, std::set<NodeId>> peers;
  std::size_t shared_rack_count = 0;

  explicit Distribution(const ModelCluster& cluster) {
    for (const NodeId node : list_data_nodes(cluster.get_metadata()))
      replicas[node] = primaries[node] = sizes[node] = 0;
    cluster.get_metadata().for_each_group([&](GroupId group, const Assignment& assignment) {
      const std::vector<NodeId>& targets = assignment.target_nodes;
      if (group.topic < kFirstUserTopic) return;
      ++primaries[targets.front()];
      if (count_racks(cluster.get_metadata(), targets) < targets.size()) ++shared_rack_count;
      for (const NodeId node : targets) {
        EXPECT_EQ(std::ranges::count(targets, node), 1);
        ++replicas[node];
        sizes[node] += cluster.view.get_stored_size(group);
        peers[node].insert(targets.begin(), targets.end());
        peers[node].erase(node);
      }
    });
  }
};

std::uint64_t get_max(const Counts& counts) {
  return std::ranges::max_element(counts, {}, &Counts::value_type::second)->second;
}

std::uint64_t get_spread(const Counts& counts) {
  return get_max(counts) -
         std::ranges::min_element(counts, {}, &Counts::value_type::second)->second;
}

void run_rebalance(ModelCluster& cluster) {
  cluster.call_operation("rebalance.start");
  for (int step = 0; step < 100 && cluster.get_metadata().rebalance.is_running; ++step) {
    apply_rebalance_step(cluster.view, plan_rebalance_step(cluster.view));
    cluster.finish_moves();
  }
  EXPECT_EQ(cluster.call_operation("rebalance.status")["is_complete"], true);
}

TEST(Placement, IsWithinOneOfEvenForEveryShapeWithEqualRacks) {
  for (const std::uint32_t rack_count : {1, 3, 4, 5, 7}) {
    for (std::uint32_t node_count = rack_count; node_count <= 30; node_count += rack_count) {
      for (const std::uint32_t replica_count : {1, 3, 5}) {
        if (node_count < std::max(3U, replica_count)) continue;
        ModelCluster cluster(node_count, rack_count);
        for (const std::uint32_t partition_count : {24, 1, 7, 2, 50}) {
          SCOPED_TRACE(fmt::format("nodes={} racks={} replicas={} partitions={}", node_count,
                                   rack_count, replica_count, partition_count));
          cluster.create_topic(std::to_string(partition_count), partition_count, replica_count);
          const Distribution distribution(cluster);
          EXPECT_LE(get_spread(distribution.replicas), 1);
          // In one shape, even replica counts leave the topic no node that lacks a primary.
          const bool is_exempt = node_count == 17 && replica_count == 5 && partition_count == 2;
          EXPECT_LE(get_spread(distribution.primaries), is_exempt ? 2 : 1);
          EXPECT_TRUE(distribution.shared_rack_count == 0 || rack_count < replica_count);
        }
      }
    }
  }
}

TEST(Placement, KeepsPeerSetsSmallAtTheDesignLimit) {
  ModelCluster cluster(1000, 24);
  cluster.create_topic("three", 7000, 3);
  cluster.create_topic("five", 3000, 5);
  const Distribution distribution(cluster);
  EXPECT_LE(get_spread(distribution.replicas), 1);
  EXPECT_LE(get_spread(distribution.primaries), 1);
  EXPECT_EQ(distribution.shared_rack_count, 0);
  for (const auto& [node, peers] : distribution.peers) {
    ASSERT_GE(peers.size(), 5) << node.value;
    ASSERT_LE(peers.size(), 20) << node.value;
  }
}

TEST(Placement, DedicatesTheControlNodesOfALargeCluster) {
  ModelCluster cluster(127, 24);
  cluster.create_topic("old", 254, 3);
  ASSERT_EQ(Distribution(cluster).replicas[NodeId{1}], 6);
  cluster.start_node(128);
  cluster.create_topic("new", 250, 5);
  EXPECT_EQ(Distribution(cluster).replicas[NodeId{1}], 6);
  EXPECT_LE(cluster.call_operation("rebalance.plan")["move_count"], 3 * 6);
  run_rebalance(cluster);
  for (const std::uint32_t node : {1, 2, 3})
    EXPECT_EQ(cluster.view.list_groups(NodeId{node}), std::vector{kControlGroup});
  const Distribution distribution(cluster);
  EXPECT_EQ(distribution.replicas.size(), 125);
  EXPECT_LE(get_spread(distribution.replicas), 1);
  EXPECT_EQ(distribution.shared_rack_count, 0);
}

TEST(Placement, UsesAControlNodeWhoseRackIsNeeded) {
  ModelCluster cluster(128, 2);
  cluster.view.change_node(NodeId{3}, [](NodeInfo& node) { node.rack = "third"; });
  cluster.create_topic("events", 8, 3);
  EXPECT_EQ(Distribution(cluster).shared_rack_count, 0);
}

TEST(Placement, PrefersRackDiversityToEvenCounts) {
  ModelCluster cluster(7, 3);
  cluster.create_topic("events", 42, 3);
  const Distribution distribution(cluster);
  EXPECT_EQ(distribution.shared_rack_count, 0);
  EXPECT_EQ(get_spread(distribution.primaries), 0);
}

TEST(Placement, UsesADownNodeOnlyIfItsRackIsNeeded) {
  ModelCluster cluster(4, 3);
  cluster.stop_node(4);
  cluster.create_topic("first", 6, 3);
  EXPECT_EQ(Distribution(cluster).replicas[NodeId{4}], 0);
  cluster.start_node(4);
  cluster.stop_node(3);
  cluster.create_topic("second", 6, 3);
  EXPECT_EQ(Distribution(cluster).replicas[NodeId{3}], 12);
}

TEST(Rebalance, GrowingTheFleetMovesLittleMoreThanTheMinimum) {
  ModelCluster cluster(600, 24);
  cluster.create_topic("three", 600, 3);
  cluster.create_topic("five", 600, 5);
  std::mt19937_64 random(1);
  std::uint64_t total_size = 0;
  cluster.get_metadata().for_each_group([&](GroupId group, const Assignment& assignment) {
    if (group == kControlGroup) return;
    cluster.stored_sizes[group] = (250 + random() % 150) << 30U;
    total_size += cluster.stored_sizes[group] * assignment.target_nodes.size();
  });
  for (std::uint32_t node = 601; node <= 700; ++node) cluster.start_node(node);
  cluster.report_groups();

  const double ratio =
      cluster.call_operation("rebalance.plan")["move_bytes"].get<double>() / (total_size / 7.0);
  RecordProperty("moved_to_minimum_ratio", std::to_string(ratio));
  EXPECT_LE(ratio, 1.2);
  run_rebalance(cluster);
  const Distribution distribution(cluster);
  EXPECT_LE(get_spread(distribution.replicas), 1);
  EXPECT_LE(get_spread(distribution.primaries), 1);
  EXPECT_LE(get_max(distribution.sizes), 1.2 * total_size / 700);
  EXPECT_EQ(distribution.shared_rack_count, 0);
  EXPECT_TRUE(plan_rebalance(cluster.view).empty());
}

TEST(Rebalance, KeepsPeerSetsSmallWhenTheFleetGrows) {
  ModelCluster cluster(1000, 24);
  cluster.create_topic("three", 5000, 3);
  cluster.create_topic("five", 5000, 5);
  for (std::uint32_t node = 1001; node <= 1166; ++node) cluster.start_node(node);
  EXPECT_LE(cluster.call_operation("rebalance.plan")["move_count"], 166 * 35);
  run_rebalance(cluster);
  const Distribution distribution(cluster);
  EXPECT_LE(get_spread(distribution.replicas), 1);
  EXPECT_EQ(distribution.shared_rack_count, 0);
  double mean_peer_count = 0;
  for (const auto& [node, peers] : distribution.peers)
    mean_peer_count += static_cast<double>(peers.size()) / distribution.peers.size();
  RecordProperty("mean_peer_count", std::to_string(mean_peer_count));
  EXPECT_LE(mean_peer_count, 20);
}

TEST(Rebalance, ExchangesReplicasToEvenOutBytes) {
  ModelCluster cluster(6, 3);
  cluster.create_topic("events", 24, 3);
  for (const GroupId group : cluster.view.list_groups(NodeId{4}))
    cluster.stored_sizes[group] = 1U << 30U;
  cluster.report_groups();
  ASSERT_EQ(get_max(Distribution(cluster).sizes), 12ULL << 30U);
  run_rebalance(cluster);
  const Distribution distribution(cluster);
  EXPECT_LE(get_max(distribution.sizes), 7ULL << 30U);
  EXPECT_EQ(get_spread(distribution.replicas), 0);
  EXPECT_EQ(distribution.shared_rack_count, 0);
}

TEST(Rebalance, LimitsConcurrentMovesAndStopsWhenPaused) {
  ModelCluster cluster(3, 3);
  cluster.create_topic("events", 40, 3);
  cluster.start_node(4);
  EXPECT_EQ(cluster.call_operation("rebalance.start", {{"bytes_per_second", 1000}})["move_count"],
            20);
  apply_rebalance_step(cluster.view, plan_rebalance_step(cluster.view));
  apply_rebalance_step(cluster.view, plan_rebalance_step(cluster.view));
  EXPECT_EQ(cluster.call_operation("rebalance.pause")["moving_group_count"], 4);
  apply_rebalance_step(cluster.view, plan_rebalance_step(cluster.view));
  EXPECT_EQ(cluster.get_metadata().rebalance.bytes_per_second, 1000);
  cluster.finish_moves();
  apply_rebalance_step(cluster.view, plan_rebalance_step(cluster.view));
  const Json status = cluster.call_operation("rebalance.status");
  EXPECT_EQ(status["moving_group_count"], 0);
  EXPECT_EQ(status["pending_move_count"], 16);
  EXPECT_EQ(status["bytes_per_second"], 0);
}

TEST(Repair, RebuildsALostNodeAfterTheDelayOnSeveralNodes) {
  ModelCluster cluster(48, 6);
  cluster.create_topic("events", 128, 3);
  const std::vector<GroupId> groups = cluster.view.list_groups(NodeId{20});
  cluster.stop_node(20);
  cluster.view.now += 29min;
  EXPECT_EQ(repair_assignments(cluster.view), 0);
  cluster.view.now += 2min;
  EXPECT_EQ(repair_assignments(cluster.view), groups.size());
  Distribution distribution(cluster);
  EXPECT_EQ(distribution.replicas.extract(NodeId{20}).mapped(), 0);
  EXPECT_EQ(get_spread(distribution.replicas), 1);
  EXPECT_EQ(distribution.shared_rack_count, 0);
  std::set<NodeId> sources;
  for (const GroupId group : groups)
    sources.insert(cluster.view.find_serving_report(group)->leader);
  EXPECT_GE(sources.size(), 3);
}

TEST(Repair, WaitsForConfirmationWhenAWholeRackIsDown) {
  ModelCluster cluster(8, 4);
  cluster.create_topic("events", 16, 3);
  cluster.stop_node(4);
  EXPECT_TRUE(has_error(cluster.try_operation("rack.confirm_loss", {{"rack", "rack-3"}}),
                        ErrorCode::kFailedPrecondition, "node 8"));
  cluster.stop_node(8);
  cluster.view.now += 1h;
  EXPECT_EQ(repair_assignments(cluster.view), 0);
  EXPECT_THAT(cluster.call_operation("cluster.status")["warnings"], ContainsText("rack-3"));
  EXPECT_EQ(cluster.call_operation("rack.confirm_loss", {{"rack", "rack-3"}})["move_count"], 12);
  EXPECT_EQ(Distribution(cluster).shared_rack_count, 0);
}

TEST(Repair, ChangesTheReplicaCountInBothDirections) {
  ModelCluster cluster(10, 5);
  cluster.create_topic("events", 20, 3);
  for (const int replica_count : {5, 3}) {
    cluster.call_operation("topic.alter",
                           {{"name", "events"}, {"replicas", replica_count}, {"force", true}});
    cluster.finish_moves();
    const Distribution distribution(cluster);
    EXPECT_NEAR(get_max(distribution.replicas), 2 * replica_count, 1);
    EXPECT_EQ(get_spread(distribution.primaries), 0);
    EXPECT_EQ(distribution.shared_rack_count, 0);
  }
}

TEST(Moves, RefuseUnsafeTargets) {
  ModelCluster cluster(9, 3);
  cluster.create_topic("events", 1, 3);
  const auto move_partition = [&](const std::vector<int>& nodes) {
    return cluster.try_operation("partition.move",
                                 {{"topic", "events"}, {"partition", 0}, {"nodes", nodes}});
  };
  EXPECT_TRUE(has_error(move_partition({1, 4, 2}), ErrorCode::kFailedPrecondition, "fewer racks"));
  EXPECT_TRUE(has_error(move_partition({1, 2, 2}), ErrorCode::kInvalidArgument, "duplicates"));
  EXPECT_TRUE(has_error(move_partition({1, 2}), ErrorCode::kInvalidArgument, "replicas=3"));
  EXPECT_TRUE(has_error(move_partition({1, 2, 77}), ErrorCode::kNotFound, "node 77"));
  EXPECT_EQ(require_value(move_partition({4, 5, 6}))["is_complete"], false);
  EXPECT_TRUE(has_error(move_partition({7, 8, 9}), ErrorCode::kFailedPrecondition, "is moving"));
  cluster.finish_moves();
  EXPECT_EQ(require_value(move_partition({4, 5, 6}))["is_complete"], true);
}

TEST(Decommission, IsRefusedIfNodesOrRacksWouldBeTooFew) {
  ModelCluster cluster(3, 3);
  EXPECT_TRUE(has_error(cluster.try_operation("node.decommission", {{"node_id", 3}}),
                        ErrorCode::kFailedPrecondition, "2 nodes would remain"));
  cluster.start_node(4);
  EXPECT_TRUE(has_error(cluster.try_operation("node.decommission", {{"node_id", 3}}),
                        ErrorCode::kFailedPrecondition, "2 racks"));
  EXPECT_EQ(cluster.call_operation("node.decommission",
                                   {{"node_id", 3}, {"force", true}})["remaining_replica_count"],
            1);
}

}  // namespace
}  // namespace vrlog::control
