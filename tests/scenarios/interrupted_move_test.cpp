// Moves whose target is lost, or that a later move replaces.
#include "fault_cluster.h"
#include "known_bug.h"

namespace vrlog::control {
namespace {

void start_move(FaultCluster& cluster, const NodeIds& nodes) {
  cluster.call_admin(1, "partition.move",
                     {{"topic", "events"}, {"partition", 0}, {"nodes", nodes}});
}

// The learner has the records up to end_offset, and an entry that does not commit.
void wait_for_reconfiguration(FaultCluster& cluster, int learner, std::int64_t end_offset) {
  const auto has_uncommitted_entry = [&] {
    const Json replica = cluster.find_replica(learner);
    return !replica.is_null() && replica.at("head_op") > replica.at("commit_op") &&
           replica.at("end_offset") == end_offset;
  };
  cluster.wait_until(has_uncommitted_entry, "an uncommitted reconfiguration");
}

TEST(RevertedMove, RebootedMembersServeWithoutFormerLearner) {
  FaultCluster cluster({.node_count = 7, .members = {5, 4, 6}});
  cluster.append_value(1, "value");
  cluster.wait_until_idle();
  cluster.kill_nodes({6});
  cluster.set_paused({4}, true);
  start_move(cluster, {5, 6, 7});
  wait_for_reconfiguration(cluster, 7, 1);
  start_move(cluster, {5, 4, 6});
  cluster.run_for(1s);
  cluster.power_off_nodes({4, 5, 6, 7});
  cluster.get_node(7).wipe_disk();
  cluster.start_nodes({4, 5, 6, 7});
  cluster.run_for(10s);
  const auto offset = cluster.try_append(5, "later");
  expect_known_bug(410, [&] { EXPECT_EQ(offset, 1) << cluster.find_replica(5).at("wait_reason"); });
}

TEST(SupersededMove, LearnersKeepReplicasWhileItsEntryCanCommit) {
  constexpr int kRecordCount = 30;
  FaultClusterOptions options{.node_count = 6, .members = {4, 5, 6}};
  options.node_options.entry_cache_size = 1;
  options.node_options.transfer_chunk_size = 16 << 10;
  FaultCluster cluster(options);
  // Node 5 stays in a state transfer, so it is connected but acknowledges nothing.
  cluster.get_node(5).options.transfer_rate = 1 << 10;
  cluster.start_nodes({5});
  cluster.wait_until_recovered();
  cluster.set_paused({5}, true);
  for (int count = 0; count < kRecordCount; ++count)
    cluster.append_value(4, make_filler(20'000, count));
  cluster.world.get_fabric().reset_connections(cluster.get_node(4).machine,
                                               cluster.get_node(5).machine);
  cluster.set_paused({5}, false);
  cluster.run_for(2s);
  ASSERT_LT(cluster.find_replica(5).at("end_offset"), kRecordCount);

  cluster.kill_nodes({6});
  start_move(cluster, {4, 1, 2});
  for (const int learner : {1, 2}) wait_for_reconfiguration(cluster, learner, kRecordCount);
  start_move(cluster, {4, 5, 2});
  start_move(cluster, {4, 5, 3});
  // A replica that is no target is otherwise deleted after six failure timeouts.
  cluster.run_for(10s);
  for (const int learner : {1, 2}) EXPECT_FALSE(cluster.find_replica(learner).is_null()) << learner;
  cluster.start_nodes({6});
  EXPECT_EQ(cluster.append_value(4, "later"), kRecordCount);
}

TEST(MoveToDrainedNodes, GivesThemNoMajority) {
  FaultCluster cluster({.node_count = 6, .rack_count = 3});
  for (const int node : {4, 5}) cluster.poll_admin(1, "node.drain", {{"node_id", node}});
  std::ignore = cluster.try_admin(1, "partition.move",
                                  {{"topic", "events"}, {"partition", 0}, {"nodes", {3, 4, 5}}});
  cluster.run_for(30s);
  ASSERT_EQ(cluster.call_admin(1, "upgrade.status").at("permit_holders"), Json({4, 5}));
  const NodeIds members = cluster.describe_partition(1).at("replicas");
  EXPECT_THAT(members, testing::Not(testing::IsSupersetOf({4, 5})));
}

TEST(RebalanceToLostNode, EndsAfterRereplicationDelay) {
  FaultClusterOptions options{.node_count = 4, .rack_count = 3};
  options.node_options.control.max_moves_per_node = 1;
  options.node_options.control.rereplication_delay = 3s;
  FaultCluster cluster(options);
  cluster.create_topic("bulk", std::vector(11, NodeIds{1, 2, 3}));
  cluster.set_paused({4}, true);
  cluster.call_admin(1, "rebalance.start");
  cluster.kill_nodes({4});
  ASSERT_GT(cluster.call_admin(1, "rebalance.status").at("pending_move_count"), 0);
  cluster.poll_admin(1, "rebalance.status", Json::object());
}

}  // namespace
}  // namespace vrlog::control
