// Automatic balancing on production nodes. tests/unit/control has the cases of its policy.
#include "small_cluster.h"

namespace vrlog::control {
namespace {

void shorten_delay(FaultCluster& cluster) {
  cluster.call_admin(1, "cluster.alter", {{"config", {{"auto.balance.delay.ms", "5s"}}}});
}

Json get_balance_status(FaultCluster& cluster) {
  return cluster.call_admin(1, "rebalance.status").at("auto_balance");
}

void wait_for_state(FaultCluster& cluster, std::string_view state) {
  cluster.wait_until([&] { return get_balance_status(cluster).at("state") == state; }, state, 2min);
}

// Returns field of each partition of "bulk".
std::vector<Json> list_partition_fields(FaultCluster& cluster, const char* field) {
  std::vector<Json> values;
  const Json topic = cluster.call_admin(1, "topic.describe", {{"name", "bulk"}});
  for (const Json& partition : topic.at("partitions")) values.push_back(partition.at(field));
  return values;
}

TEST(AutomaticBalancing, RescuesAFullClusterOnceNodesAreAdded) {
  SmallCluster cluster({14, 14, 14}, 3, 4);
  shorten_delay(cluster);
  cluster.fill_disks({1, 2, 3});
  const Values values = cluster.read_values(1, "bulk");
  for (int index = 0; index < 3; ++index) cluster.add_node(14);
  cluster.watch_disks({4, 5, 6}, 30s);
  EXPECT_TRUE(cluster.read_values(1, "bulk") == values);
  cluster.wait_until_writable();
}

// Node 1 starts with all of the partitions that grow, and they exceed its disk.
TEST(AutomaticBalancing, MovesReplicasOffADiskThatFillsFaster) {
  SmallCluster cluster({16, 16, 16, 16, 16, 16}, 6, 24);
  shorten_delay(cluster);
  const std::vector<Json> targets = list_partition_fields(cluster, "target_nodes");
  for (int round = 0; round < 40; ++round) {
    for (int partition = 0; partition < std::ssize(targets); ++partition) {
      if (std::ranges::count(targets[partition], Json(1)) > 0)
        cluster.wait_until([&] { return cluster.try_large_append(partition); }, "an append");
    }
    cluster.watch_disks({1, 2, 3, 4, 5, 6}, 1s);
  }
}

TEST(AutomaticBalancing, SpreadsTheBusyPrimariesOfOneNode) {
  SmallCluster cluster({1024, 1024, 1024}, 3, 9);
  shorten_delay(cluster);
  std::vector<int> busy_partitions;
  for (int partition = 0; const Json& leader : list_partition_fields(cluster, "leader")) {
    if (leader == 1) busy_partitions.push_back(partition);
    ++partition;
  }
  ASSERT_EQ(busy_partitions.size(), 3);
  cluster.wait_until(
      [&] {
        std::set<Json> leaders;
        const std::vector<Json> all_leaders = list_partition_fields(cluster, "leader");
        for (const int partition : busy_partitions) {
          for (int count = 0; count < 10; ++count) cluster.try_large_append(partition);
          if (!all_leaders[partition].is_null()) leaders.insert(all_leaders[partition]);
        }
        return leaders.size() == 3;
      },
      "a different primary for each busy partition", 30s);
}

// Node 4 is new, and its copies take a minute.
class SlowAutomaticRebalance : public testing::Test {
 protected:
  SlowAutomaticRebalance() {
    shorten_delay(cluster);
    cluster.call_admin(1, "cluster.alter",
                       {{"config", {{"auto.balance.bytes.per.second", "32KiB"}}}});
    cluster.fill_partitions(kMiB / 4);
    cluster.add_node(64);
    cluster.wait_until([&] { return count_new_replicas() > 0; }, "the first move");
    EXPECT_EQ(get_balance_status(cluster).at("state"), "running");
  }

  std::ptrdiff_t count_new_replicas() {
    return std::ranges::count_if(
        list_partition_fields(cluster, "target_nodes"),
        [](const Json& nodes) { return std::ranges::count(nodes, Json(4)); });
  }

  SmallCluster cluster{{64, 64, 64}, 4, 16};
};

TEST_F(SlowAutomaticRebalance, IsStoppedByARevert) {
  cluster.call_admin(1, "partition.pin", {{"topic", "bulk"}, {"partition", 15}});
  cluster.poll_admin(1, "upgrade.revert", {{"format_version", 7}});
  const std::ptrdiff_t replica_count = count_new_replicas();
  cluster.wait_until([&] { return cluster.call_admin(1, "rebalance.status").at("is_complete"); },
                     "the end of the started moves", 3min);
  EXPECT_EQ(count_new_replicas(), replica_count);
  EXPECT_THAT(cluster.poll_admin(1, "upgrade.finalize", Json::object()).at("hints"),
              ContainsText("auto.balance.enable=true"));
  EXPECT_EQ(get_balance_status(cluster).at("state"), "disabled");
}

TEST_F(SlowAutomaticRebalance, IsCompletedByTheNextControlPrimary) {
  const int primary = cluster.call_admin(1, "cluster.status").at("control_primary");
  cluster.kill_nodes({primary});
  cluster.run_for(5s);
  cluster.start_nodes({primary});
  cluster.wait_until_healthy();
  cluster.call_admin(1, "cluster.alter", {{"config", {{"auto.balance.bytes.per.second", "1MiB"}}}});
  wait_for_state(cluster, "balanced");
  EXPECT_GE(count_new_replicas(), 10);
}

}  // namespace
}  // namespace vrlog::control
