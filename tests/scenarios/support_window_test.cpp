// The releases that may run beside this build.
#include "format/support.h"
#include "node_cluster.h"

namespace vrlog::control {
namespace {

class SupportWindow : public testing::TestWithParam<int> {
 protected:
  // Returns the live nodes after node 3 has restarted with a build that reads up to max_version.
  Json restart_third_node(FormatVersion max_version) {
    TestNode& node = cluster.get_node(3);
    node.kill_process();
    node.options.format_versions.max = max_version;
    node.start_process();
    cluster.world.run_for(30s);
    return cluster.call_admin(1, "cluster.status").at("live_node_count");
  }

  NodeCluster cluster{3, 3};
};

TEST_P(SupportWindow, AdmitsThePreviousReleaseAndNoEarlierOneAtEachActiveFormat) {
  cluster.call_admin(1, "cluster.init",
                     {{"control_nodes", {1, 2, 3}}, {"format_version", GetParam()}});
  cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 3}});
  cluster.call_admin(1, "topic.create", {{"name", "events"}, {"partitions", 3}});
  cluster.wait_until_healthy();
  EXPECT_EQ(restart_third_node(format::kOldestPeerVersion - 1), 2);
  EXPECT_EQ(restart_third_node(format::kOldestPeerVersion), 3);
  cluster.wait_until_healthy();

  EXPECT_EQ(restart_third_node(format::kSupportedVersions.max), 3);
  cluster.poll_admin(1, "upgrade.finalize", {});
  EXPECT_EQ(cluster.call_admin(1, "upgrade.status").at("format_level"),
            format::kSupportedVersions.max.value);
  cluster.wait_until_healthy();
}

INSTANTIATE_TEST_SUITE_P(, SupportWindow, testing::Range(1, 7));

}  // namespace
}  // namespace vrlog::control
