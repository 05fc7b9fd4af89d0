#include <numeric>
#include <random>

#include "control/policy/capacity.h"
#include "control/policy/rebalance.h"
#include "control/policy/repair.h"
#include "control_model/sized_cluster.h"

namespace vrlog::control {
namespace {

Result<Json> move_partition(SizedCluster& cluster, int partition, const std::vector<int>& nodes) {
  return cluster.try_operation("partition.move",
                               {{"topic", "events"}, {"partition", partition}, {"nodes", nodes}});
}

// Makes the first partition grow by 1 MiB a second for 100 seconds.
void grow_first_group(SizedCluster& cluster) {
  for (int step = 0; step < 100; ++step) {
    cluster.view.now += 1s;
    cluster.change_report(kFirstGroup, [](GroupReport& report) { report.stored_size += 1 << 20; });
  }
}

TEST(Capacity, GrowthEndsAtEitherRetentionLimit) {
  SizedCluster cluster({100, 100, 100}, 3);
  cluster.create_topic("events", 1, 3);
  grow_first_group(cluster);
  const auto get_final_mib = [&](const Json& config) {
    cluster.call_operation("topic.alter",
                           {{"name", "events"}, {"config", config}, {"force", true}});
    const ReplicaDemand demand = estimate_demand(cluster.view, kFirstGroup);
    return static_cast<double>(demand.size + demand.growth_size) / (1 << 20);
  };
  EXPECT_NEAR(get_final_mib({{"retention.ms", "1000000"}}), 1000, 5);
  EXPECT_EQ(get_final_mib({{"retention.bytes", std::to_string(300 << 20)}}), 300);
  EXPECT_EQ(get_final_mib({{"retention.ms", "50000"}}), 100);
}

TEST(Capacity, PlansSetAsideSpaceForGrowth) {
  SizedCluster cluster({100, 100, 100}, 3);
  cluster.add_topic("events", 1, 80);
  const std::int64_t idle_size = measure_capacity(cluster.view, NodeId{1}).free_size;
  EXPECT_EQ(idle_size, 18 * kGiB);
  grow_first_group(cluster);
  const NodeCapacity capacity = measure_capacity(cluster.view, NodeId{1});
  EXPECT_NEAR(capacity.free_size, 8 * kGiB, 100 << 20);
  EXPECT_LT(capacity.final_free_size, 0);
}

TEST(Capacity, ReplicaMustFitOnOneDisk) {
  SizedCluster cluster({100, 100, 100}, 3);
  const DiskReport disk{50 * kGiB, 32 * kGiB, kReservedSize};
  cluster.view.merge_reports(NodeId{1}, {.node = {.disks = {disk, disk}}});
  const NodeCapacity capacity = measure_capacity(cluster.view, NodeId{1});
  EXPECT_EQ(capacity.free_size, 60 * kGiB);
  EXPECT_TRUE(capacity.can_store({.size = 30 * kGiB}));
  EXPECT_FALSE(capacity.can_store({.size = 31 * kGiB}));
}

TEST(Capacity, CreationFollowsDiskSizes) {
  SizedCluster cluster({100, 100, 100, 300, 300, 300}, 3);
  cluster.create_topic("events", 48, 3);
  EXPECT_EQ(cluster.count_targets("events"), (std::vector{12, 12, 12, 36, 36, 36}));
  EXPECT_TRUE(plan_rebalance(cluster.view).empty());
}

TEST(Capacity, CreationAvoidsANearlyFullNode) {
  SizedCluster cluster({100, 100, 100, 100}, 4);
  cluster.other_sizes[2] = (98 * kGiB) + 1;
  cluster.report_disks();
  cluster.create_topic("events", 8, 3);
  EXPECT_EQ(cluster.count_targets("events"), (std::vector{8, 0, 8, 8}));
}

TEST(Capacity, MoveCountsMovesInFlightAndNamesTheFigures) {
  SizedCluster cluster({100, 100, 100}, 4);
  cluster.add_topic("events", 2, 30);
  cluster.add_node(50);
  EXPECT_TRUE(move_partition(cluster, 0, {1, 2, 4}));
  EXPECT_TRUE(has_error(move_partition(cluster, 1, {1, 2, 4}), ErrorCode::kFailedPrecondition,
                        "events/1 needs 30.0 GiB of disk space, and node 4 can take 18.0 GiB"));
}

TEST(Capacity, RebuildStopsAtTheReserveAndResumesOnANewNode) {
  SizedCluster cluster({105, 105, 105, 105}, 4);
  cluster.add_topic("events", 12, 10);
  Json status = cluster.call_operation("cluster.status");
  EXPECT_EQ(status["node_loss_shortfall_bytes"], (90 - (3 * 13)) * kGiB);
  EXPECT_THAT(status["warnings"], ContainsText("would lack 51.0 GiB"));
  cluster.lose_nodes({4});
  cluster.run_repairs();
  EXPECT_EQ(cluster.count_targets("events"), (std::vector{10, 10, 10, 6}));
  status = cluster.call_operation("cluster.status");
  EXPECT_EQ(status["rebuild_shortfall_bytes"], 60 * kGiB);
  EXPECT_THAT(status["warnings"], ContainsText("cannot be rebuilt without 60.0 GiB more"));
  cluster.add_node(105);
  cluster.run_repairs();
  EXPECT_EQ(cluster.count_targets("events"), (std::vector{10, 10, 10, 0, 6}));
  EXPECT_EQ(cluster.call_operation("cluster.status")["rebuild_shortfall_bytes"], 0);
}

TEST(Capacity, RebuildRestoresTheLeastRedundantGroupFirst) {
  SizedCluster cluster({100, 100, 100, 100, 100}, 6);
  cluster.add_topic("five", 1, 40, 5);
  cluster.call_operation("topic.create", {{"name", "three"}, {"assignments", {{3, 4, 5}}}});
  cluster.fill_topic("three", [] { return 40 * kGiB; });
  cluster.other_sizes[1] = cluster.other_sizes[2] = 50 * kGiB;
  cluster.add_node(50);
  cluster.lose_nodes({5});
  cluster.run_repairs();
  EXPECT_EQ(cluster.count_targets("three")[5], 1);
  EXPECT_EQ(cluster.count_targets("five")[5], 0);
}

TEST(Capacity, CopyIsCancelledWhenItsReceiverRunsLow) {
  SizedCluster cluster({100, 100, 100}, 4);
  cluster.add_topic("events", 1, 30);
  cluster.add_node(50);
  cluster.lose_nodes({3});
  repair_assignments(cluster.view);
  ASSERT_EQ(cluster.count_targets("events"), (std::vector{1, 1, 0, 1}));
  cluster.other_sizes[4] = (48 * kGiB) + 1;
  cluster.report_disks();
  repair_assignments(cluster.view);
  EXPECT_EQ(cluster.count_targets("events"), (std::vector{1, 1, 1, 0}));
  cluster.other_sizes[4] = 25 * kGiB;
  cluster.report_disks();
  EXPECT_EQ(repair_assignments(cluster.view), 0);
}

TEST(Capacity, DecommissionIsRefusedUnlessAllReplicasFit) {
  SizedCluster cluster({105, 105, 105, 105}, 5);
  cluster.add_topic("events", 12, 10);
  EXPECT_TRUE(has_error(cluster.try_operation("node.decommission", {{"node_id", 4}}),
                        ErrorCode::kFailedPrecondition, "6 replicas (60.0 GiB) fit on no other"));
  cluster.add_node(105);
  cluster.call_operation("node.decommission", {{"node_id", 4}});
  cluster.complete_moves();
  EXPECT_EQ(cluster.count_targets("events")[3], 0);
}

TEST(Capacity, StatusEstimatesTheLossOfARack) {
  SizedCluster cluster({100, 100, 100, 100, 100, 100, 100, 100}, 4);
  cluster.add_topic("events", 64, 3);
  const Json status = cluster.call_operation("cluster.status");
  EXPECT_EQ(status["node_loss_shortfall_bytes"], 0);
  EXPECT_EQ(status["rack_loss_shortfall_bytes"], 0);
  cluster.fill_topic("events", [] { return 7 * kGiB / 2; });
  EXPECT_EQ(cluster.call_operation("cluster.status")["rack_loss_shortfall_bytes"],
            ((2 * 84) - (6 * 14)) * kGiB);
}

TEST(Capacity, StatusHasNoFiguresWithoutReports) {
  ModelCluster cluster(4, 4);
  const Json status = cluster.call_operation("cluster.status");
  EXPECT_TRUE(status["node_loss_shortfall_bytes"].is_null());
  EXPECT_TRUE(status["nodes"][0]["available_bytes"].is_null());
}

TEST(Capacity, RebalanceRelievesAFullNodeWhoseSizesAreUnknown) {
  ModelCluster cluster(4, 4);
  cluster.create_topic("events", 16, 3);
  for (std::uint32_t index = 0; index < 16; ++index)
    cluster.stored_sizes[{kFirstUserTopic, index}] = kGiB;
  cluster.report_groups();
  cluster.view.merge_reports(NodeId{4}, {.node = {.is_disk_full = true}});
  const Json moves = cluster.call_operation("rebalance.plan")["moves"];
  EXPECT_EQ(moves.size(), 3);
  for (const Json& move : moves) EXPECT_EQ(move["from"], 4);
}

TEST(Capacity, RebalanceDropsAMoveThatNoLongerFits) {
  SizedCluster cluster({100, 100, 100}, 4);
  cluster.add_topic("events", 8, 10);
  cluster.add_node(100);
  EXPECT_EQ(cluster.call_operation("rebalance.start")["move_count"], 6);
  cluster.other_sizes[4] = 75 * kGiB;
  cluster.report_disks();
  for (int step = 0; step < 5; ++step) {
    apply_rebalance_step(cluster.view, plan_rebalance_step(cluster.view));
    cluster.complete_moves();
  }
  EXPECT_EQ(cluster.count_targets("events")[3], 2);
  EXPECT_FALSE(cluster.get_metadata().rebalance.is_running);
}

TEST(Capacity, RebalanceSpreadsEachTopic) {
  SizedCluster cluster({1000, 1000, 1000}, 3);
  const std::map<std::string, std::uint64_t> sizes{{"a", 20}, {"b", 4}, {"c", 4}, {"d", 1}};
  for (const auto& [topic, size] : sizes) cluster.add_topic(topic, 12, size);
  for (int index = 0; index < 3; ++index) cluster.add_node(1000);
  EXPECT_EQ(cluster.run_rebalance(), 29 * kGiB * 18);
  for (const auto& [topic, size] : sizes) {
    EXPECT_EQ(get_spread(cluster.count_targets(topic)), 0) << topic;
    EXPECT_LE(get_spread(cluster.count_targets(topic, 1)), 2) << topic;
  }
}

TEST(Capacity, RebalanceExchangesReplicasOfSegregatedTopics) {
  SizedCluster cluster({100, 100, 100, 100, 100, 100}, 3);
  for (const auto& [topic, nodes] : {std::pair("a", std::vector{1, 2, 3}), {"b", {4, 5, 6}}}) {
    cluster.call_operation(
        "topic.create",
        {{"name", topic}, {"partitions", 12}, {"assignments", std::vector(12, nodes)}});
  }
  cluster.report_groups();
  cluster.run_rebalance();
  EXPECT_LE(get_spread(cluster.count_targets("a")), 2);
  EXPECT_LE(get_spread(cluster.count_targets("b")), 2);
  EXPECT_TRUE(plan_rebalance(cluster.view).empty());
}

// Partition sizes differ by a factor of 30, and disks by a factor of 4.
TEST(Capacity, RebalanceEvensUnevenDisksWithFewCopies) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto draw_disk_size = [&] { return std::uint64_t{1000} << (random() % 3); };
    std::vector<std::uint64_t> disk_sizes(9);
    std::ranges::generate(disk_sizes, draw_disk_size);
    SizedCluster cluster(disk_sizes, 12);
    const std::uint64_t unit =
        std::accumulate(disk_sizes.begin(), disk_sizes.end(), 0ULL) * kGiB / 9000;
    for (const char* topic : {"a", "b", "c", "d"}) {
      cluster.create_topic(topic, 60, 3);
      cluster.fill_topic(topic, [&] { return unit * 30 / (1 + (random() % 30)); });
    }
    for (int index = 0; index < 3; ++index) cluster.add_node(draw_disk_size());
    double used_size = 0;
    for (std::uint32_t node = 1; node <= 12; ++node) used_size += cluster.get_used_size(node);
    const double mean_use =
        used_size / std::accumulate(cluster.disk_sizes.begin(), cluster.disk_sizes.end(), 0.0);
    double necessary_size = 0;
    for (std::uint32_t node = 1; node <= 12; ++node)
      necessary_size +=
          std::max(0.0, mean_use - cluster.get_use(node)) * cluster.disk_sizes[node - 1];
    const double ratio = cluster.run_rebalance() / necessary_size;
    std::vector<double> uses;
    for (std::uint32_t node = 1; node <= 12; ++node) uses.push_back(cluster.get_use(node));
    RecordProperty(fmt::format("seed_{}", seed),
                   fmt::format("ratio={:.2f} spread={:.3f}", ratio, get_spread(uses)));
    EXPECT_LE(ratio, 1.3);
    EXPECT_LE(get_spread(uses), 0.1);
    EXPECT_TRUE(plan_rebalance(cluster.view).empty());
  }
}

}  // namespace
}  // namespace vrlog::control
