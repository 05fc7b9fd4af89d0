#include "base/probe.h"
#include "fault_cluster.h"

namespace vrlog::control {
namespace {

constexpr int kPartitionCount = 40;

// Every loop over the replicas then continues in a background job.
FaultClusterOptions make_options() {
  FaultClusterOptions options;
  options.node_options.replica_batch_size = 1;
  options.node_options.idle_audit_rate = 0;
  return options;
}

TEST(BackgroundWork, AppliesLongBacklogInSteps) {
  FaultCluster cluster(make_options());
  cluster.kill_nodes({3});
  Values expected;
  while (expected.size() < 50) {
    expected.push_back(std::to_string(expected.size()));
    cluster.append_value(1, expected.back());
  }
  const std::uint64_t step_count = get_probe_counts().at("node.replay_continued_in_background");
  cluster.start_nodes({3});
  cluster.wait_until_recovered();
  EXPECT_GT(get_probe_counts().at("node.replay_continued_in_background"), step_count);
  cluster.move_partition({3, 2, 1});
  EXPECT_EQ(cluster.read_values(3), expected);
}

TEST(BackgroundWork, RestartedNodeRejoinsThroughDeferredHeartbeats) {
  FaultCluster cluster(make_options());
  cluster.create_topic("wide", std::vector<NodeIds>(kPartitionCount, {1, 2, 3}));
  cluster.kill_nodes({3});
  const std::uint64_t deferred_count = get_probe_counts().at("node.heartbeat_deferred");
  cluster.start_nodes({3});
  cluster.wait_until_recovered();
  EXPECT_GT(get_probe_counts().at("node.heartbeat_deferred"), deferred_count);
  // Each group now needs the restarted member for its majority.
  cluster.kill_nodes({1});
  for (int index = 0; index < kPartitionCount; ++index)
    EXPECT_EQ(cluster.retry_request(3, make_append("first", "wide", index)).base_offset, 0);
}

TEST(BackgroundWork, CreatesAndPurgesLargeTopicInSteps) {
  FaultCluster cluster(make_options());
  const std::uint64_t founding_count = get_probe_counts().at("node.founding_deferred");
  cluster.create_topic("wide", std::vector<NodeIds>(kPartitionCount, {1, 2, 3}));
  EXPECT_GT(get_probe_counts().at("node.founding_deferred") - founding_count, 2 * kPartitionCount);
  for (int index = 0; index < kPartitionCount; ++index)
    EXPECT_EQ(cluster.retry_request(1, make_append("first", "wide", index)).base_offset, 0);

  const std::uint64_t purge_count = get_probe_counts().at("node.purge_deferred");
  const std::uint64_t removal_count = get_probe_counts().at("node.replica_removed");
  cluster.call_admin(1, "topic.delete", {{"name", "wide"}, {"purge", true}});
  cluster.wait_until_idle();
  EXPECT_GT(get_probe_counts().at("node.purge_deferred") - purge_count, 2 * kPartitionCount);
  EXPECT_EQ(get_probe_counts().at("node.replica_removed") - removal_count, 3 * kPartitionCount);
}

TEST(BackgroundWork, RestartOfNodeWakesOnlyItsGroups) {
  FaultClusterOptions options;
  options.node_count = 6;
  options.members = {3, 4, 6};
  options.node_options.idle_audit_rate = 0;
  FaultCluster cluster(options);
  const auto measure_restart = [&] {
    const auto get_sent_size = [&] {
      return cluster.get_statistics(4).shards.front().peers.sent_bytes;
    };
    cluster.run_for(10s);
    const std::uint64_t initial_size = get_sent_size();
    cluster.kill_nodes({6});
    cluster.run_for(3s);
    cluster.start_nodes({6});
    cluster.run_for(3s);
    return get_sent_size() - initial_size;
  };
  const std::uint64_t size_without_other_groups = measure_restart();
  constexpr int kOtherGroupCount = 300;
  cluster.create_topic("wide", std::vector<NodeIds>(kOtherGroupCount, {4, 5, 3}));
  // A group that wakes sends two heartbeats of more than 100 bytes each.
  EXPECT_LT(measure_restart(), size_without_other_groups + (100 * kOtherGroupCount));
}

}  // namespace
}  // namespace vrlog::control
