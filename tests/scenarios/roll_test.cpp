// Restart permits on whole nodes.
#include "fault_cluster.h"

namespace vrlog::control {
namespace {

using testing::HasSubstr;

Json make_permit_request(int node) { return {{"node_id", node}, {"build_id", "next"}}; }

void restart_with_next_build(FaultCluster& cluster, int node) {
  cluster.kill_nodes({node});
  cluster.get_node(node).options.build_id = "next";
  cluster.start_nodes({node});
}

bool is_draining(FaultCluster& cluster, int node) {
  return cluster.call_admin(1, "cluster.status").at("nodes").at(node - 1).at("is_draining");
}

// Bug 485. The parameter says whether the new process returns the permit, or lets it expire.
class DrainedNode : public testing::TestWithParam<bool> {};

TEST_P(DrainedNode, StaysDrainedAcrossAnUpgradeUntilItsNextRestart) {
  FaultCluster cluster;
  cluster.poll_admin(1, "node.drain", {{"node_id", 3}});
  cluster.poll_admin(1, "permit.request", make_permit_request(3), {{"state", "granted"}});
  restart_with_next_build(cluster, 3);
  if (GetParam()) cluster.poll_admin(1, "permit.release", make_permit_request(3));
  cluster.run_for(60s);
  EXPECT_TRUE(is_draining(cluster, 3));
  EXPECT_THAT(cluster.call_admin(1, "node.drain", {{"node_id", 2}}).dump(),
              HasSubstr("node 3 holds a restart permit"));

  restart_with_next_build(cluster, 3);
  cluster.poll_admin(1, "node.drain", {{"node_id", 2}});
  EXPECT_FALSE(is_draining(cluster, 3));
}

INSTANTIATE_TEST_SUITE_P(, DrainedNode, testing::Bool());

// Bug 260. The parameter is the active format.
class GroupOfFiveWithoutOneMember : public testing::TestWithParam<int> {};

TEST_P(GroupOfFiveWithoutOneMember, ComparesDigestsBeforeTheNextPermit) {
  FaultCluster cluster({.node_count = 6,
                        .members = {1, 2, 3, 4, 5},
                        .control_nodes = {6},
                        .format_version = FormatVersion(GetParam())});
  cluster.kill_nodes({2, 5});
  cluster.wait_for_status(6, {{"live_node_count", 4}});
  cluster.run_for(2s);
  restart_with_next_build(cluster, 2);
  std::set<std::string> reasons;
  for (Json reply; reply["state"] != "granted"; cluster.world.run_for(1ms)) {
    ASSERT_LT(cluster.world.get_elapsed_time(), 10min);
    reply = cluster.call_admin(6, "permit.request", make_permit_request(3));
    reasons.insert(reply.at("reason"));
  }
  EXPECT_THAT(reasons, testing::Contains("events/0 has not compared state digests"));
}

INSTANTIATE_TEST_SUITE_P(, GroupOfFiveWithoutOneMember, testing::Values(1, 6, 7));

}  // namespace
}  // namespace vrlog::control
