#include <numeric>
#include <random>

#include "base/balance_settings.h"
#include "control/primary/placement_planner.h"
#include "control_model/sized_cluster.h"
#include "environment/world.h"

namespace vrlog::control {
namespace {

constexpr std::uint64_t kMiB = 1 << 20;
constexpr Duration kDelay = 5min;
constexpr Duration kTickInterval = 30s;

// A SizedCluster with the default settings of a new cluster, and the planner of a control primary.
// Each move takes one tick.
class BalancedCluster : public SizedCluster {
 public:
  BalancedCluster(const std::vector<std::uint64_t>& sizes_gib, std::uint32_t rack_count)
      : SizedCluster(sizes_gib, rack_count) {
    set_format(get_first_version(Feature::kAutoBalance));
    set_enabled(true);
    view.now = loop_.get_monotonic_time();
  }

  void set_format(FormatVersion version) {
    TopicDefinition topic = *get_metadata().find_topic(kControlTopic);
    topic.format_version = version;
    view.change_metadata(
        {.formats = FormatState{.level = version, .floor = version}, .topics = {topic}});
  }

  void set_enabled(bool is_enabled) {
    call_operation("cluster.alter", {{"config", {{kAutoBalanceSetting, is_enabled}}}});
  }

  // Starts the moves that are due, and finishes none.
  void plan_moves() {
    view.now = loop_.get_monotonic_time();
    std::vector<GroupTraffic>& reported_groups = load_samples[1].traffic.busiest_groups;
    reported_groups.clear();
    for (const auto& [group, rate] : group_rates) reported_groups.push_back({group, rate});
    report_disks();
    const ClusterMetadata old_metadata = get_metadata();
    planner_.handle_tick();
    world_.run_for(kTickInterval);
    old_metadata.for_each_group([&](GroupId group, const Assignment& old_assignment) {
      const std::vector<NodeId>& targets = get_metadata().find_assignment(group)->target_nodes;
      if (targets == old_assignment.target_nodes) return;
      ++change_count;
      copied_size += list_receivers(old_assignment, targets).size() * stored_sizes[group];
    });
  }

  // Returns the number of changes of targets.
  std::size_t run_for(Duration duration) {
    const std::size_t old_count = change_count;
    for (; duration > Duration{}; duration -= kTickInterval) {
      plan_moves();
      complete_moves();
    }
    return change_count - old_count;
  }

  void run_until_moving() {
    for (int tick = 0; tick < 100 && change_count == 0; ++tick) plan_moves();
    ASSERT_TRUE(get_metadata().rebalance.is_automatic);
  }

  Json get_status() { return call_operation("rebalance.status").at("auto_balance"); }

  std::vector<double> list_uses() {
    std::vector<double> uses;
    for (std::uint32_t node = 1; node <= disk_sizes.size(); ++node) uses.push_back(get_use(node));
    return uses;
  }

  // Returns the MiB a second of the groups that each node leads.
  std::vector<std::uint64_t> list_loads() {
    std::vector<std::uint64_t> loads(disk_sizes.size());
    for (const auto& [group, rate] : group_rates)
      loads[get_metadata().find_assignment(group)->target_nodes.front().value - 1] += rate / kMiB;
    return loads;
  }

  // Gives rate to each group whose preferred primary is node.
  void load_primaries(std::uint32_t node, std::uint64_t rate) {
    get_metadata().for_each_group([&](GroupId group, const Assignment& assignment) {
      if (group != kControlGroup && assignment.target_nodes.front() == NodeId{node})
        group_rates[group] = rate;
    });
  }

  // Node 1 reports them, because only the sum over the nodes counts.
  std::map<GroupId, std::uint64_t> group_rates;
  std::size_t change_count = 0;
  std::uint64_t copied_size = 0;

 private:
  environment::World world_;
  io::EventLoop& loop_ = world_.add_machine("primary").start_process().get_loop();
  PlacementPlanner planner_{loop_, view, [] { return true; }, [] {}};
};

TEST(AutoBalance, LeavesANewClusterAsItIs) {
  std::mt19937 random(1);
  for (const std::uint32_t node_count : {3, 4, 5, 7, 12, 30}) {
    for (const std::uint32_t rack_count : {1, 3, 5}) {
      BalancedCluster cluster(std::vector<std::uint64_t>(node_count, 1000), rack_count);
      cluster.call_operation("topic.create_consumer_offsets");
      for (const char* topic : {"a", "b", "c", "d"})
        cluster.add_topic(topic, 1 + (random() % 24), 0, random() % 4 == 0 ? 1 : 3);
      cluster.run_for(1min);
      EXPECT_EQ(cluster.get_status().at("state"), "balanced")
          << "node_count=" << node_count << " rack_count=" << rack_count << cluster.get_status();
    }
  }
}

// Three nodes have 24 replicas each, and a fourth has none.
class NewNode : public testing::Test {
 protected:
  NewNode() {
    cluster.add_topic("events", 12, 1);
    cluster.add_topic("orders", 12, 1);
    cluster.add_node(100);
  }

  void expect_no_move(std::string_view state, const std::string& reason) {
    EXPECT_EQ(cluster.run_for(3 * kDelay), 0);
    EXPECT_EQ(cluster.get_status().at("state"), state);
    EXPECT_THAT(cluster.get_status().at("reason"), ContainsText(reason));
  }

  void expect_moves_after_delay() {
    EXPECT_EQ(cluster.run_for(kDelay), 0);
    EXPECT_GT(cluster.run_for(kDelay), 0);
  }

  BalancedCluster cluster{{100, 100, 100}, 4};
};

TEST_F(NewNode, GetsItsShareOfEachTopicAfterTheDelay) {
  EXPECT_EQ(cluster.run_for(kDelay), 0);
  EXPECT_EQ(cluster.get_status().at("state"), "waiting");
  EXPECT_THAT(cluster.get_status().at("imbalances"), ContainsText("and node 4 has 0 replicas"));
  cluster.run_for(kDelay);
  for (const char* topic : {"events", "orders"}) {
    EXPECT_THAT(cluster.count_targets(topic), testing::Each(9));
    EXPECT_THAT(cluster.count_targets(topic, 1), testing::Each(3));
  }
  EXPECT_EQ(cluster.copied_size, 18 * kGiB);
  EXPECT_EQ(cluster.run_for(1h), 0);
  EXPECT_EQ(cluster.get_status().at("state"), "balanced");
}

TEST_F(NewNode, ReceivesAtALimitedRate) {
  cluster.call_operation("cluster.alter",
                         {{"config", {{"auto.balance.bytes.per.second", "1MiB"}}}});
  cluster.run_until_moving();
  for (int tick = 0; tick < 10; ++tick) cluster.plan_moves();
  const Json status = cluster.call_operation("rebalance.status");
  EXPECT_EQ(status.at("moving_group_count"), cluster.view.options.max_moves_per_node);
  EXPECT_EQ(status.at("bytes_per_second"), kMiB);
  EXPECT_EQ(status.at("auto_balance").at("state"), "running");
  EXPECT_THAT(status.at("auto_balance").at("imbalances"), ContainsText("node 4 has 0 replicas"));
}

TEST_F(NewNode, WaitsWhileANodeIsDown) {
  cluster.run_for(kDelay - 1min);
  cluster.stop_node(3);
  expect_no_move("blocked", "node 3 is down");
  cluster.start_node(3);
  expect_moves_after_delay();
}

TEST_F(NewNode, DoesNotWaitForANodeThatWasReplaced) {
  cluster.add_node(100);
  cluster.stop_node(5);
  expect_no_move("blocked", "node 5 is down");
  EXPECT_GT(cluster.run_for(cluster.view.options.rereplication_delay), 0);
}

TEST_F(NewNode, WaitsDuringARoll) {
  cluster.view.change_metadata({.roll = RollState{.fleet_roll = FleetRoll{}}});
  expect_no_move("blocked", "a roll is running");
  cluster.view.change_metadata({.roll = RollState{}});
  cluster.view.change_node(NodeId{2}, [](NodeInfo& node) { node.permit.emplace(); });
  expect_no_move("blocked", "node 2 is restarting");
  cluster.view.change_node(NodeId{2}, [](NodeInfo& node) {
    node.permit.reset();
    node.build_version = "9.0.0";
  });
  expect_no_move("blocked", "a roll is unfinished");
  cluster.view.change_node(NodeId{2}, [](NodeInfo& node) { node.build_version.clear(); });
  expect_moves_after_delay();
}

TEST_F(NewNode, WaitsDuringARefill) {
  cluster.load_samples[3].transfer_bytes_per_second = kMiB;
  cluster.report_disks();
  for (std::uint32_t index = 0; index < 12; ++index) {
    cluster.change_report({kFirstUserTopic, index},
                          [](GroupReport& report) { std::erase(report.in_sync_nodes, NodeId{3}); });
  }
  for (int tick = 0; tick < 3 * kDelay / kTickInterval; ++tick) cluster.plan_moves();
  EXPECT_EQ(cluster.change_count, 0);
  EXPECT_THAT(cluster.get_status().at("reason"), ContainsText("node 3 has 12"));
}

TEST_F(NewNode, StartsNoFurtherMoveOnceARollBegins) {
  cluster.run_until_moving();
  cluster.view.change_metadata({.roll = RollState{.fleet_roll = FleetRoll{}}});
  expect_no_move("blocked", "a roll is running");
  EXPECT_EQ(cluster.call_operation("rebalance.status").at("is_complete"), true);
}

TEST_F(NewNode, PauseLastsUntilTheSettingIsWrittenAgain) {
  cluster.run_until_moving();
  cluster.call_operation("rebalance.pause");
  expect_no_move("paused", "auto.balance.enable=true");
  cluster.set_enabled(true);
  expect_moves_after_delay();
}

TEST_F(NewNode, RevertStopsTheRebalanceAndLeavesAHint) {
  cluster.call_operation("partition.pin", {{"topic", "events"}, {"partition", 0}});
  EXPECT_THAT(cluster.call_operation("cluster.status").at("hints"), testing::IsEmpty());
  cluster.run_until_moving();
  cluster.set_format(get_first_version(Feature::kAutoBalance) - 1);
  EXPECT_FALSE(cluster.get_metadata().rebalance.is_running);
  expect_no_move("disabled", "upgrade finalize");
  EXPECT_EQ(cluster.call_operation("rebalance.status").at("is_complete"), true);
  EXPECT_TRUE(
      has_error(cluster.try_operation("cluster.alter", {{"config", {{kAutoBalanceSetting, true}}}}),
                ErrorCode::kFailedPrecondition, "needs format version 8"));
  cluster.set_format(get_first_version(Feature::kAutoBalance));
  expect_no_move("disabled", "auto.balance.enable=true");
  EXPECT_THAT(cluster.call_operation("cluster.status").at("hints"),
              ContainsText("auto.balance.enable=true"));
  cluster.set_enabled(false);
  EXPECT_THAT(cluster.call_operation("cluster.status").at("hints"), testing::IsEmpty());
}

TEST_F(NewNode, GetsNoExplicitlyAssignedPartition) {
  cluster.call_operation("topic.create", {{"name", "placed"},
                                          {"assignments", Json(8, Json{1, 2, 3})},
                                          {"partitions", 8},
                                          {"replicas", 3}});
  for (int index = 0; index < 12; ++index) {
    cluster.call_operation("partition.move",
                           {{"topic", "events"}, {"partition", index}, {"nodes", {1, 2, 3}}});
  }
  cluster.report_groups();
  cluster.load_primaries(1, 10 * kMiB);
  EXPECT_GT(cluster.run_for(1h), 0);
  EXPECT_THAT(cluster.count_targets("placed"), testing::ElementsAre(8, 8, 8, 0));
  EXPECT_THAT(cluster.count_targets("events"), testing::ElementsAre(12, 12, 12, 0));
  EXPECT_EQ(cluster.count_targets("placed", 1)[0] + cluster.count_targets("events", 1)[0], 20);
  EXPECT_EQ(cluster.get_status().at("pinned_partition_count"), 20);
  EXPECT_EQ(cluster.get_status().at("state"), "balanced");
  cluster.call_operation("partition.unpin", {{"topic", "events"}});
  cluster.run_for(1h);
  EXPECT_GT(cluster.count_targets("events")[3], 0);
}

TEST_F(NewNode, GetsNoPartitionThatWasPinnedAfterThePlan) {
  cluster.run_until_moving();
  for (const char* topic : {"events", "orders"})
    cluster.call_operation("partition.pin", {{"topic", topic}});
  EXPECT_EQ(cluster.run_for(1h), 0);
}

TEST(AutoBalance, KeepsOneReplicaInEachRack) {
  BalancedCluster cluster({100, 100, 100}, 3);
  cluster.add_topic("events", 24, 2);
  cluster.add_node(400);
  cluster.run_for(1h);
  const std::vector<int> counts = cluster.count_targets("events");
  EXPECT_THAT(counts, testing::ElementsAre(testing::Lt(8), 24, 24, 24 - counts[0]));
  EXPECT_EQ(cluster.get_status().at("state"), "balanced");
}

TEST(AutoBalance, SpreadsGroupsOverANewRack) {
  BalancedCluster cluster({100, 100, 100, 100, 100, 100}, 2);
  cluster.add_topic("events", 12, 1);
  for (const std::uint32_t node : {5, 6})
    cluster.view.change_node(NodeId{node}, [](NodeInfo& info) { info.rack = "new"; });
  cluster.run_for(1h);
  for (const auto& assignment : cluster.get_metadata().find_topic("events")->partitions)
    EXPECT_EQ(count_racks(cluster.get_metadata(), assignment->target_nodes), 3);
}

TEST(AutoBalance, SpreadsTopicsWhoseTotalsAreEven) {
  BalancedCluster cluster({100, 100, 100, 100, 100, 100}, 6);
  for (const auto& [name, nodes] : {std::pair("a", Json{1, 2, 3}), std::pair("b", Json{4, 5, 6})}) {
    cluster.call_operation(
        "topic.create",
        {{"name", name}, {"partitions", 12}, {"replicas", 3}, {"assignments", Json(12, nodes)}});
    cluster.call_operation("partition.unpin", {{"topic", name}});
  }
  cluster.run_for(1h);
  for (const char* topic : {"a", "b"}) {
    EXPECT_LE(get_spread(cluster.count_targets(topic)), 2);
    EXPECT_LE(get_spread(cluster.count_targets(topic, 1)), 2);
  }
}

TEST(AutoBalance, EvensPrimariesByTrafficWithoutACopy) {
  BalancedCluster cluster({100, 100, 100}, 3);
  cluster.add_topic("events", 18, 1);
  cluster.load_primaries(1, 10 * kMiB);
  cluster.run_for(1min);
  EXPECT_THAT(cluster.get_status().at("imbalances"), ContainsText("node 1 has 60"));
  cluster.run_for(1h);
  EXPECT_THAT(cluster.list_loads(), testing::Each(20));
  EXPECT_EQ(cluster.copied_size, 0);
  EXPECT_EQ(cluster.run_for(1h), 0);
}

TEST(AutoBalance, GivesANodeFewPrimariesInOneStep) {
  BalancedCluster cluster({100, 100, 100}, 3);
  cluster.add_topic("events", 90, 1);
  cluster.load_primaries(1, kMiB);
  cluster.run_until_moving();
  EXPECT_EQ(cluster.change_count, 2 * cluster.view.options.max_moves_per_node);
}

TEST(AutoBalance, DividesUnlistedTrafficAmongThePrimariesOfItsNode) {
  BalancedCluster cluster({100, 100, 100}, 3);
  cluster.add_topic("events", 18, 1);
  cluster.load_samples[2].traffic.other_rate = 12 * kMiB;
  cluster.run_for(1min);
  EXPECT_THAT(cluster.get_status().at("imbalances"), ContainsText("node 2 has 12"));
}

TEST(AutoBalance, MovesNoGroupThatLacksAPrimary) {
  BalancedCluster cluster({100, 100, 100}, 4);
  cluster.add_topic("events", 12, 1);
  cluster.add_node(100);
  for (GroupId group = kFirstGroup; group.partition < 12; ++group.partition)
    cluster.view.merge_reports(cluster.view.find_last_report(group)->leader,
                               {.withdrawn_groups = {group}});
  for (int tick = 0; tick < 3 * kDelay / kTickInterval; ++tick) cluster.plan_moves();
  EXPECT_EQ(cluster.change_count, 0);
  cluster.report_groups();
  EXPECT_GT(cluster.run_for(2 * kDelay), 0);
}

// Three nodes are nearly full, and a third replica would make node 4 so.
TEST(AutoBalance, MovesNothingOntoADiskWithoutSpace) {
  BalancedCluster cluster({100, 100, 100}, 4);
  cluster.add_topic("events", 33, 3);
  cluster.add_node(10);
  cluster.run_for(1h);
  EXPECT_EQ(cluster.count_targets("events")[3], 2);
}

TEST(AutoBalance, IgnoresBurstsThatAreShorterThanTheDelay) {
  BalancedCluster cluster({100, 100, 100}, 3);
  cluster.add_topic("events", 18, 1);
  for (int burst = 0; burst < 10; ++burst) {
    cluster.load_primaries(1, 10 * kMiB);
    cluster.run_for(kDelay - 1min);
    cluster.load_primaries(1, 0);
    cluster.run_for(1min);
  }
  EXPECT_EQ(cluster.change_count, 0);
}

// The counts of primaries stay uneven, because one group has as much traffic as ten others.
TEST(AutoBalance, CountsDoNotUndoTheBalanceOfTraffic) {
  BalancedCluster cluster({100, 100, 100}, 3);
  cluster.add_topic("events", 21, 1);
  for (const std::uint32_t node : {1, 2, 3}) cluster.load_primaries(node, 2 * kMiB);
  cluster.group_rates[kFirstGroup] = 20 * kMiB;
  cluster.run_for(1h);
  EXPECT_LE(std::ranges::max(cluster.list_loads()), 22);
  EXPECT_EQ(cluster.run_for(2h), 0);
  EXPECT_EQ(cluster.get_status().at("state"), "balanced");
}

// Sizes and traffic are skewed, and each varies by up to a tenth every ten minutes.
TEST(AutoBalance, NoiseCausesNoMoveOnceTheClusterHasSettled) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::vector<std::uint64_t> disk_sizes(8);
    std::ranges::generate(disk_sizes, [&] { return std::uint64_t{1000} << (random() % 2); });
    BalancedCluster cluster(disk_sizes, 8);
    for (const char* topic : {"a", "b"}) {
      cluster.create_topic(topic, 30, 3);
      cluster.fill_topic(topic, [&] { return 100 * kGiB / (1 + (random() % 15)); });
    }
    const std::map<GroupId, std::uint64_t> mean_sizes = cluster.stored_sizes;
    const auto run_with_noise = [&](Duration duration) {
      std::size_t change_count = 0;
      for (; duration > Duration{}; duration -= 10min) {
        for (const auto& [group, size] : mean_sizes) {
          cluster.stored_sizes[group] = size * (95 + (random() % 11)) / 100;
          cluster.group_rates[group] = cluster.stored_sizes[group] / 4096;
        }
        change_count += cluster.run_for(10min);
      }
      return change_count;
    };
    EXPECT_GT(run_with_noise(2h), 0);
    EXPECT_EQ(run_with_noise(3h), 0);
    EXPECT_LE(get_spread(cluster.list_uses()), 0.1);
  }
}

// The partitions' rates differ thirtyfold, and the disks fourfold. The cluster fills in 4 hours.
TEST(AutoBalance, KeepsUnevenDisksEvenWhileTheyFill) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::vector<std::uint64_t> disk_sizes{1000, 1000, 1000, 2000, 2000, 2000, 4000, 4000, 4000};
    BalancedCluster cluster(disk_sizes, 9);
    cluster.create_topic("events", 120, 3);
    std::map<GroupId, std::uint64_t> weights;
    std::uint64_t total_weight = 0;
    for (std::uint32_t index = 0; index < 120; ++index)
      total_weight += weights[{kFirstUserTopic, index}] = 300 / (1 + (random() % 30));
    constexpr int kStepCount = 48;
    const std::uint64_t step_size = 21'000 * kGiB * 4 / 5 / 3 / kStepCount / total_weight;
    std::vector<double> unbalanced_sizes(disk_sizes.size());
    for (const auto& [group, weight] : weights) {
      for (const NodeId node : cluster.get_metadata().find_assignment(group)->target_nodes)
        unbalanced_sizes[node.value - 1] += static_cast<double>(weight * step_size * kStepCount);
    }
    for (int step = 0; step < kStepCount; ++step) {
      for (const auto& [group, weight] : weights) cluster.stored_sizes[group] += weight * step_size;
      cluster.run_for(5min);
      ASSERT_LT(std::ranges::max(cluster.list_uses()), 0.95);
    }
    cluster.run_for(2 * kDelay);
    double necessary_size = 0;
    for (std::size_t node = 0; node < disk_sizes.size(); ++node)
      necessary_size += std::max(0.0, unbalanced_sizes[node] - (0.8 * disk_sizes[node] * kGiB));
    RecordProperty(fmt::format("seed_{}", seed),
                   fmt::format("ratio={:.2f} spread={:.3f}", cluster.copied_size / necessary_size,
                               get_spread(cluster.list_uses())));
    EXPECT_LE(get_spread(cluster.list_uses()), 0.1);
    EXPECT_LE(cluster.copied_size, 1.3 * necessary_size);
  }
}

}  // namespace
}  // namespace vrlog::control
