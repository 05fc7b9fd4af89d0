#include "fault_cluster.h"

namespace vrlog::control {
namespace {

// Both topics have lost their only record on all of members.
void confirm_one_of_two_topics(const NodeIds& members) {
  FaultCluster cluster({.node_count = 4, .members = members, .control_nodes = {1}});
  cluster.create_topic("orders", {members});
  cluster.back_up_nodes(members);
  for (const char* topic : {"events", "orders"}) cluster.append_value(1, "lost", topic);
  cluster.run_for(3s);
  cluster.restore_nodes(members, environment::RestoreLevel::kFile);
  cluster.run_for(10s);
  EXPECT_TRUE(has_error(cluster.try_admin(2, "node.confirm_restore", {{"topic", "absent"}}),
                        ErrorCode::kNotFound));
  for (const int node : members) {
    const Json result = cluster.call_admin(node, "node.confirm_restore", {{"topic", "events"}});
    for (const Json& replica : result.at("replicas")) EXPECT_EQ(replica.at("topic"), "events");
  }
  EXPECT_EQ(cluster.append_value(1, "new"), 0);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.try_append(1, "new", "orders"), std::nullopt);
  for (const int node : members) cluster.call_admin(node, "node.confirm_restore");
  EXPECT_EQ(cluster.append_value(1, "new", "orders"), 0);
}

TEST(RestoreConfirmation, OfOneTopicLeavesOtherGroupsWaiting) {
  confirm_one_of_two_topics({2, 3, 4});
}

TEST(RestoreConfirmation, OfOneTopicLeavesOtherSoleReplicasWaiting) {
  confirm_one_of_two_topics({2});
}

// Bug 4771. Two members first hear each other in a view that has begun, so they cannot vote in it.
// That view needs their votes, and their requests to leave it are no majority.
TEST(RestoreConfirmation, EndsAViewInWhichAMinorityCannotVote) {
  const NodeIds members{1, 2, 3, 4, 5};
  for (const int node : {1, 2, 3, 4}) {
    FaultCluster cluster({.node_count = 5, .control_nodes = members});
    cluster.back_up_nodes(members);
    cluster.append_value(1, "lost");
    cluster.run_for(3s);
    cluster.cut_links({node}, {node + 1});
    cluster.restore_nodes(members, environment::RestoreLevel::kFile);
    cluster.run_for(300ms);
    cluster.heal_links();
    cluster.run_for(1s);
    for (const int member : members) cluster.call_admin(member, "node.confirm_restore");
    const Duration start_time = cluster.world.get_elapsed_time();
    EXPECT_EQ(cluster.append_value(1, "new"), 0);
    // The replica timeout ends any view after 10 s.
    EXPECT_LT((cluster.world.get_elapsed_time() - start_time) / 1ms, 5000) << "node=" << node;
  }
}

}  // namespace
}  // namespace vrlog::control
