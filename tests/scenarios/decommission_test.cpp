// A node must not be retired while it may be a member of an epoch that no primary has reported.
#include "node_cluster.h"

namespace vrlog::control {
namespace {

// Node 1 is the control group, and node 5 is the one to retire.
class UnreportedMember : public testing::Test {
 protected:
  static Json make_move(const Json& nodes) {
    return {{"topic", "events"}, {"partition", 0}, {"nodes", nodes}};
  }

  // Returns when the primary on node 2 and the learner on node 5 both know of the move.
  void start_move(const Json& old_nodes, const Json& new_nodes) {
    cluster.call_admin(1, "cluster.init", {{"control_nodes", {1}}, {"force", true}});
    cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 5}});
    cluster.call_admin(1, "topic.create",
                       {{"name", "events"}, {"partitions", 1}, {"replicas", old_nodes.size()}});
    cluster.poll_admin(1, "partition.move", make_move(old_nodes));
    cluster.world.run_for(10s);
    cluster.set_partitioned(2, 5, true);
    for (const int node : {2, 5}) cluster.call_admin(node, "partition.move", make_move(new_nodes));
    cluster.world.get_fabric().heal_partitions();
  }

  void check_decommission_waits(const Json& old_nodes) {
    cluster.world.run_for(5s);
    ASSERT_NE(cluster.find_replica(5).at("role"), "learner");
    ASSERT_EQ(cluster.call_admin(1, "partition.move", make_move(old_nodes))["is_complete"], false);
    const Json arguments{{"node_id", 5}};
    cluster.call_admin(1, "node.decommission", arguments);
    cluster.world.run_for(1min);
    EXPECT_EQ(cluster.call_admin(1, "node.decommission", arguments)["is_complete"], false);

    cluster.world.get_fabric().heal_partitions();
    cluster.poll_admin(1, "node.decommission", arguments);
    EXPECT_TRUE(cluster.find_replica(5).is_null());
    cluster.wait_until_healthy();
  }

  NodeCluster cluster{5, 5};
};

TEST_F(UnreportedMember, IsNotRetiredWhileItsNodeHoldsTheReplica) {
  // Otherwise node 2 would soon hand over to a member that reports the epoch.
  cluster.get_node(2).options.control.session_timeout = 1min;
  cluster.get_node(2).start_process();
  start_move({2, 3, 4}, {2, 3, 5});
  cluster.set_partitioned(1, 2, true);
  check_decommission_waits({2, 3, 4});
}

TEST_F(UnreportedMember, ThatMayBeTheOnlyOneIsNotRetiredWhileItsNodeSeemsDown) {
  start_move({2}, {5});
  cluster.set_partitioned(1, 5, true);
  check_decommission_waits({2});
}

}  // namespace
}  // namespace vrlog::control
