// An idle group gets no tick and sends no heartbeat. The audit is off in these tests, so that each
// one fails if the event that it tests activates nothing.

#include <absl/strings/match.h>
#include <gmock/gmock.h>

#include "fault_cluster.h"

namespace vrlog::control {
namespace {

using testing::ElementsAre;

// Longer than every timeout of a replica, and than the interval of a size report.
constexpr Duration kIdleDuration = 15s;

FaultClusterOptions make_options() {
  FaultClusterOptions options;
  options.node_options.idle_audit_rate = 0;
  return options;
}

class IdleGroup : public testing::Test {
 protected:
  explicit IdleGroup(const FaultClusterOptions& options = make_options()) : cluster(options) {
    cluster.append_value(1, "first");
    cluster.run_for(kIdleDuration);
  }

  bool is_primary(int node) { return cluster.find_replica(node).at("role") == "primary"; }

  std::uint64_t measure_sent_bytes(int node) {
    const std::uint64_t start = cluster.get_statistics(node).shards.at(0).peers.sent_bytes;
    cluster.run_for(kIdleDuration);
    return cluster.get_statistics(node).shards.at(0).peers.sent_bytes - start;
  }

  void expect_first_append_within(int node, Duration timeout) {
    const Duration start_time = cluster.world.get_elapsed_time();
    EXPECT_EQ(cluster.try_append(node, "second"), 1);
    EXPECT_LT(cluster.world.get_elapsed_time() - start_time, timeout);
    EXPECT_THAT(cluster.read_values(node), ElementsAre("first", "second"));
  }

  FaultCluster cluster;
};

TEST_F(IdleGroup, SendsNothing) {
  const std::uint64_t expected_size = measure_sent_bytes(2);
  cluster.create_topic("idle", std::vector<NodeIds>(200, {2, 1, 3}));
  cluster.run_for(kIdleDuration);
  // One heartbeat from each group to each peer would be about 40,000 bytes.
  EXPECT_LT(measure_sent_bytes(2), expected_size + 10'000);
}

TEST_F(IdleGroup, KeepsItsViewWhileOnlyThePrimaryIsActive) {
  const Json expected_view = cluster.find_replica(1).at("view");
  for (int count = 0; count < 150; ++count) {
    cluster.try_request(1, make_fetch(0), kFetchVersion);
    cluster.run_for(100ms);
  }
  expect_first_append_within(1, 20ms);
  EXPECT_EQ(cluster.find_replica(1).at("view"), expected_view);
}

TEST_F(IdleGroup, FailsOverWithoutRequestAfterCrash) {
  cluster.kill_nodes({1});
  cluster.run_for(100ms);
  EXPECT_TRUE(is_primary(2));
  cluster.run_for(kIdleDuration);
  expect_first_append_within(2, 20ms);
}

TEST_F(IdleGroup, FailsOverWithoutRequestAfterPowerLoss) {
  cluster.power_off_nodes({1});
  cluster.run_for(700ms);
  EXPECT_TRUE(is_primary(2));
  expect_first_append_within(2, 20ms);
}

TEST_F(IdleGroup, ReturnsToPreferredPrimaryAfterRestart) {
  cluster.kill_nodes({1});
  cluster.run_for(kIdleDuration);
  cluster.start_nodes({1});
  cluster.run_for(3s);
  EXPECT_TRUE(is_primary(1));
  EXPECT_EQ(cluster.describe_partition(2).at("in_sync_replicas").size(), 3);
}

TEST_F(IdleGroup, HandsOverAtFirstAppendToHungDisk) {
  cluster.get_node(1).machine.stall_disk(1min);
  expect_first_append_within(2, 20ms);
  cluster.run_for(1s);
  EXPECT_TRUE(is_primary(2));
}

TEST_F(IdleGroup, SurvivesEachOneWayLink) {
  for (const auto& [source, destination] : {std::pair(1, 2), {2, 1}, {2, 3}}) {
    cluster.world.get_fabric().set_link_blocked(cluster.get_node(source).machine,
                                                cluster.get_node(destination).machine, true);
    cluster.run_for(2 * kIdleDuration);
    EXPECT_EQ(cluster.read_values(source == 1 ? 3 : 1).size(), 1);
    cluster.heal_links();
    cluster.run_for(5s);
    EXPECT_TRUE(is_primary(1));
    EXPECT_EQ(cluster.describe_partition(1).at("in_sync_replicas").size(), 3);
  }
  expect_first_append_within(1, 20ms);
}

TEST_F(IdleGroup, PrimaryThatWasDeposedDuringPauseServesNoStaleRead) {
  cluster.set_paused({1}, true);
  cluster.run_for(kIdleDuration);
  EXPECT_EQ(cluster.append_value(2, "second"), 1);
  cluster.run_for(kIdleDuration);
  cluster.set_paused({1}, false);
  EXPECT_THAT(cluster.read_values(1), ElementsAre("first", "second"));
  EXPECT_EQ(cluster.append_value(1, "third"), 2);
}

TEST_F(IdleGroup, PrimaryThatWasDeposedDuringPauseRejoinsWithoutRequest) {
  cluster.set_paused({1}, true);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.append_value(2, "second"), 1);
  cluster.run_for(1s);
  cluster.set_paused({1}, false);
  cluster.run_for(500ms);
  EXPECT_GE(cluster.find_replica(1).at("commit_op"), cluster.find_replica(3).at("commit_op"));
}

TEST_F(IdleGroup, IsolatedPrimaryAcknowledgesNothing) {
  cluster.cut_links({1}, {2, 3});
  cluster.run_for(kIdleDuration);
  EXPECT_FALSE(is_primary(1));
  EXPECT_EQ(cluster.append_value(2, "second"), 1);
  EXPECT_EQ(cluster.try_append(1, "lost"), std::nullopt);
  cluster.heal_links();
  EXPECT_THAT(cluster.read_values(1), ElementsAre("first", "second"));
}

TEST_F(IdleGroup, TakesItsPeriodicCheckpointAndReportsItsSize) {
  cluster.run_for(cluster.get_node(1).options.checkpoint_interval);
  for (const int node : {1, 2, 3}) EXPECT_GT(cluster.find_replica(node).at("checkpoint_op"), 0);
  EXPECT_GT(cluster.describe_partition(2).at("stored_bytes"), 0);
}

TEST_F(IdleGroup, ExpiresItsRecordsOnTime) {
  cluster.create_topic("short", {{1, 2, 3}}, {{"retention.ms", "400000"}});
  cluster.append_value(1, "first", "short");
  cluster.run_for(395s);
  EXPECT_EQ(cluster.find_replica(2, "short").at("start_offset"), 0);
  cluster.run_for(8s);
  EXPECT_EQ(cluster.find_replica(2, "short").at("start_offset"), 1);
}

// Node 6 has no other group, so it sends no HeartbeatBundle.
TEST(IdlePrimary, SendsHeartbeatsToUnusableCopy) {
  FaultClusterOptions options = make_options();
  options.node_count = 6;
  options.members = {4, 5, 6};
  options.format_version = FormatVersion{3};
  FaultCluster cluster(options);
  cluster.append_value(4, "first");
  cluster.stop_nodes({6});
  const std::string prefix = fmt::format("/{}-0/checkpoint", kFirstUserTopic);
  for (const std::string& path : cluster.get_files(6).list_files()) {
    if (absl::StrContains(path, prefix)) cluster.get_files(6).flip_bit(path, 40);
  }
  cluster.run_for(kIdleDuration);
  cluster.start_nodes({6});
  cluster.run_for(500ms);
  EXPECT_TRUE(cluster.find_replica(6).is_null());
  cluster.run_for(kIdleDuration);
  EXPECT_EQ(cluster.describe_partition(1).at("in_sync_replicas").size(), 3);
}

// Bug 5770. The primary is idle again when the backups get the format version of the topic.
TEST(IdlePrimary, RevertsOnceItsBackupsHaveTheTarget) {
  FaultClusterOptions options = make_options();
  options.node_count = 6;
  options.members = {4, 5, 6};
  options.node_options.replica.failure_timeout = 10s;
  FaultCluster cluster(options);
  cluster.run_for(2s);
  const FormatVersion version = format::kSupportedVersions.max;
  cluster.set_paused({5, 6}, true);
  cluster.call_admin(1, "upgrade.revert", {{"format_version", version.value - 1}});
  cluster.run_for(1s);
  EXPECT_EQ(cluster.find_replica(4).at("format_version"), version.value);
  cluster.set_paused({5, 6}, false);
  cluster.run_for(500ms);
  EXPECT_EQ(cluster.find_replica(4).at("format_version"), version.value - 1);
}

class IdleGroupWithUnequalShards : public IdleGroup {
 protected:
  IdleGroupWithUnequalShards() {
    for (const int node : {1, 2}) {
      cluster.stop_nodes({node});
      cluster.get_node(node).shard_count = 4 - node;
      cluster.start_nodes({node});
      cluster.wait_until_recovered();
    }
    cluster.create_topic("idle", std::vector<NodeIds>(6, {1, 2, 3}));
    cluster.run_for(kIdleDuration);
  }
};

TEST_F(IdleGroupWithUnequalShards, FailsOverOnEveryShard) {
  cluster.power_off_nodes({1});
  cluster.run_for(700ms);
  const Json status = cluster.call_admin(2, "node.status");
  for (const Json& replica : status.at("replicas")) {
    if (replica.at("topic") == "idle") {
      EXPECT_EQ(replica.at("role"), "primary");
    }
  }
}

}  // namespace
}  // namespace vrlog::control
