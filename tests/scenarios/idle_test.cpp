// A node that reports no pending_work does nothing more without a request.

#include "node_cluster.h"

namespace vrlog::control {
namespace {

class Idle : public testing::Test {
 protected:
  Idle() {
    cluster.call_admin(1, "cluster.init", {{"control_nodes", {1, 2, 3}}});
    cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 4}});
    cluster.call_admin(1, "topic.create", {{"name", "events"}, {"assignments", {{1, 2, 3}}}});
  }

  // Omits the ops, which digests advance.
  Json describe_nodes() {
    Json nodes;
    for (const int node : {1, 2, 3, 4}) {
      const Json status = cluster.call_admin(node, "node.status");
      Json description = Json::array({status.at("metadata_version")});
      for (const Json& replica : status.at("replicas")) {
        for (const char* name : {"topic", "role", "membership_epoch", "view", "checkpoint_op"})
          description.push_back(replica.at(name));
      }
      nodes.push_back(description);
    }
    return nodes;
  }

  void expect_no_change_after_idle() {
    cluster.wait_until_idle();
    const Json expected = describe_nodes();
    cluster.world.run_for(8s);
    EXPECT_EQ(describe_nodes(), expected);
  }

  static node::NodeOptions make_options() {
    node::NodeOptions options;
    options.checkpoint_interval = 24h;
    options.storage.wal_size = 4 << 20;
    return options;
  }

  NodeCluster cluster{4, 4, make_options()};
};

TEST_F(Idle, FollowsFirstPurge) { expect_no_change_after_idle(); }

TEST_F(Idle, FollowsReturnOfPreferredPrimary) {
  cluster.wait_until_idle();
  cluster.get_node(1).kill_process();
  cluster.world.run_for(2s);
  cluster.get_node(1).start_process();
  expect_no_change_after_idle();
  EXPECT_EQ(cluster.find_replica(1).at("role"), "primary");
}

TEST_F(Idle, FollowsMoveAndRemovalOfReplica) {
  cluster.call_admin(1, "partition.move",
                     {{"topic", "events"}, {"partition", 0}, {"nodes", {4, 2, 3}}});
  expect_no_change_after_idle();
  EXPECT_TRUE(cluster.find_replica(1).is_null());
}

TEST_F(Idle, FollowsWriteOfMetadata) {
  cluster.wait_until_idle();
  cluster.get_node(3).start_process();
  cluster.wait_until_idle();
  const Json expected = cluster.call_admin(4, "node.status").at("metadata_version");
  for (const int node : {1, 2, 3, 4}) cluster.get_node(node).machine.power_off();
  cluster.get_node(4).start_process();
  const Json status = cluster.call_admin(4, "node.status");
  EXPECT_EQ(status.at("metadata_version"), expected);
  EXPECT_EQ(status.at("pending_work"), "the node is not registered");
}

}  // namespace
}  // namespace vrlog::control
