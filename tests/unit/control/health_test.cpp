#include "control_model/model_cluster.h"

namespace vrlog::control {
namespace {

Json get_status(ModelCluster& cluster) { return cluster.call_operation("cluster.status"); }

int count_unavailable_groups(ModelCluster& cluster) {
  return get_status(cluster).at("unavailable_group_count");
}

// Nodes 1 to 3 have the control group and the topic "events", and have been up for a minute.
class Health : public testing::Test {
 protected:
  Health() {
    cluster_.create_topic("events", 1, 3);
    cluster_.view.now += 1min;
  }

  NodeId get_primary(GroupId group) const {
    return cluster_.view.find_serving_report(group)->leader;
  }

  ModelCluster cluster_{3, 3};
};

TEST_F(Health, HandoverIsNoOutageUntilItStalls) {
  cluster_.view.merge_reports(get_primary(kFirstGroup), {.withdrawn_groups = {kFirstGroup}});
  EXPECT_EQ(count_unavailable_groups(cluster_), 0);
  EXPECT_EQ(get_status(cluster_).at("is_restart_safe"), false);
  cluster_.view.now += cluster_.view.options.session_timeout;
  EXPECT_EQ(count_unavailable_groups(cluster_), 1);
}

TEST_F(Health, RestartsOfAnotherMemberHideNoOutage) {
  cluster_.view.merge_reports(get_primary(kFirstGroup), {.withdrawn_groups = {kFirstGroup}});
  cluster_.view.now += cluster_.view.options.session_timeout;
  for (const std::uint32_t node : {1U, 2U, 3U})
    cluster_.view.set_liveness(NodeId{node}, Liveness::kUp);
  EXPECT_EQ(
      cluster_.call_operation("topic.describe", {{"name", "events"}})["partitions"][0]["health"],
      "unavailable");
}

TEST_F(Health, LostMajorityIsAnOutageAtOnce) {
  const std::uint32_t primary = get_primary(kFirstGroup).value;
  cluster_.view.set_liveness(NodeId{primary}, Liveness::kDown);
  EXPECT_EQ(count_unavailable_groups(cluster_), 0);
  cluster_.view.set_liveness(NodeId{(primary % 3) + 1}, Liveness::kDown);
  EXPECT_GE(count_unavailable_groups(cluster_), 1);
}

TEST_F(Health, TakeoverOfAnOnlyMemberIsNoOutageUntilItStalls) {
  cluster_.create_topic("single", 1, 1);
  const NodeId node = get_primary({kFirstUserTopic + 1, 0});
  ASSERT_EQ(request_permit(cluster_, node.value).at("state"), "granted");
  cluster_.view.set_liveness(node, Liveness::kDown);
  EXPECT_EQ(count_unavailable_groups(cluster_), 0);
  cluster_.view.now += cluster_.view.options.session_timeout;
  EXPECT_GE(count_unavailable_groups(cluster_), 1);
}

TEST_F(Health, DownNodeWithoutReplicasBlocksNoRestart) {
  cluster_.start_node(4);
  cluster_.stop_node(4);
  const Json status = get_status(cluster_);
  EXPECT_EQ(status.at("is_restart_safe"), true) << status.at("restart_blockers");
  EXPECT_EQ(status.at("is_healthy"), false);
  EXPECT_THAT(status.at("warnings"), ContainsText("node 4 is down and has no replica"));
  cluster_.stop_node(3);
  EXPECT_EQ(get_status(cluster_).at("restart_blockers").at(0), "node 3 is down");
}

TEST_F(Health, AdviceToFinalizeNamesItsBlocker) {
  for (const std::uint32_t node : {1U, 2U, 3U}) cluster_.start_node(node, "new", 2);
  cluster_.report_groups();
  EXPECT_THAT(get_status(cluster_).at("warnings"), ContainsText("run `vrlog upgrade finalize`"));
  cluster_.stop_node(3);
  EXPECT_THAT(get_status(cluster_).at("warnings"), ContainsText("is blocked: node 3 is down"));
}

}  // namespace
}  // namespace vrlog::control
