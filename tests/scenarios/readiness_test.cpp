// /health/ready, whose reason `node.status` has as restart_blocker.
#include "fault_cluster.h"

namespace vrlog::control {
namespace {

FaultClusterOptions make_options() {
  FaultClusterOptions options{.node_count = 6, .members = {4, 5, 6}};
  options.node_options.storage.min_available_bytes = 1 << 20;
  return options;
}

Json get_restart_blocker(FaultCluster& cluster, int node) {
  return cluster.call_admin(node, "node.status").at("restart_blocker");
}

void wait_until_ready(FaultCluster& cluster, int node) {
  cluster.wait_until([&] { return get_restart_blocker(cluster, node).get<std::string>().empty(); },
                     "readiness");
}

// Bug 2217.
TEST(Readiness, NeedsAControlQuorum) {
  FaultCluster cluster(make_options());
  EXPECT_EQ(get_restart_blocker(cluster, 5), "");
  cluster.kill_nodes({1, 2});
  cluster.run_for(5s);
  cluster.kill_nodes({6});
  cluster.run_for(30s);
  EXPECT_THAT(get_restart_blocker(cluster, 5), ContainsText("no control primary"));
  cluster.start_nodes({1, 2, 6});
  wait_until_ready(cluster, 5);
}

TEST(Readiness, IgnoresTableThatMissedAFailure) {
  FaultCluster cluster(make_options());
  cluster.cut_links({5}, {1, 2, 3});
  cluster.kill_nodes({6});
  EXPECT_NE(get_restart_blocker(cluster, 5), "");
}

// Bug 2218.
TEST(Readiness, CountsNoMemberWithAFullDisk) {
  FaultCluster cluster(make_options());
  cluster.get_files(6).set_capacity(cluster.get_files(6).get_used_bytes());
  cluster.wait_for_status(1, {{"impaired_node_count", 1}});
  EXPECT_THAT(get_restart_blocker(cluster, 5), ContainsText("node 6 is full"));
  EXPECT_EQ(get_restart_blocker(cluster, 1), "");
  cluster.get_files(6).set_capacity(1 << 30);
  wait_until_ready(cluster, 5);
}

}  // namespace
}  // namespace vrlog::control
