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

}  // namespace
}  // namespace vrlog::control
