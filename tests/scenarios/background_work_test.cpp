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

TEST(BackgroundWork, ReplaysLongLogInSteps) {
  FaultCluster cluster(make_options());
  Values expected;
  while (expected.size() < 50) {
    expected.push_back(std::to_string(expected.size()));
    cluster.append_value(1, expected.back());
  }
  cluster.kill_nodes({1, 2, 3});
  const std::uint64_t step_count = get_probe_counts().at("node.replay_continued_in_background");
  cluster.start_nodes({1, 2, 3});
  cluster.wait_until_recovered();
  EXPECT_GT(get_probe_counts().at("node.replay_continued_in_background"), step_count);
  EXPECT_EQ(cluster.read_values(2), expected);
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

}  // namespace
}  // namespace vrlog::control
