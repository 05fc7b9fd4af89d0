// Groups that wait for an operator although a majority of their disks is intact.
#include "fault_cluster.h"
#include "known_bug.h"

namespace vrlog::control {
namespace {

using environment::RestoreLevel;

bool is_serving(FaultCluster& cluster) {
  cluster.run_for(10s);
  return cluster.try_append(1, "later").has_value();
}

TEST(RebootBesideAbsentMember, NeedsNoAttestationInTheFirstMinute) {
  FaultCluster cluster;
  cluster.kill_nodes({3});
  cluster.wait_for_status(1, {{"live_node_count", 2}});
  cluster.append_value(1, "value");
  cluster.power_off_nodes({2});
  cluster.start_nodes({2});
  const bool has_resumed = is_serving(cluster);
  expect_known_bug(413, [&] { EXPECT_TRUE(has_resumed); });
}

// Nodes 4 and 5 boot once on other disks, and then on their unchanged originals.
class DetachedDisks : public testing::Test {
 protected:
  void boot_on_other_disks(absl::FunctionRef<void()> start_nodes) {
    cluster.append_value(1, "value");
    cluster.kill_nodes(nodes);
    cluster.power_off_nodes(nodes);
    std::map<int, environment::DiskImage> originals;
    for (const int node : nodes) originals[node] = cluster.get_files(node).capture_image();
    start_nodes();
    for (const int node : nodes) wait_for_registration(node);
    cluster.kill_nodes(nodes);
    // Until a node learns that its disk is retired, it can complete a view change with the other.
    for (const int node : nodes) {
      cluster.get_files(node).restore_image(originals.at(node), RestoreLevel::kBlock);
      cluster.start_nodes({node});
      wait_for_registration(node);
      cluster.kill_nodes({node});
    }
    cluster.start_nodes(nodes);
  }

  void wait_for_registration(int node) {
    const auto is_registered = [&] {
      const Result<Json> status = cluster.try_admin(node, "node.status");
      return status && status->at("is_registered") == true;
    };
    cluster.wait_until(is_registered, "the registration");
  }

  const NodeIds nodes{4, 5};
  FaultCluster cluster{{.node_count = 6, .members = {4, 5, 6}, .rack_count = 3}};
};

TEST_F(DetachedDisks, ServeOnceTheyAreMounted) {
  boot_on_other_disks([&] {
    for (const int node : nodes) cluster.get_node(node).wipe_disk();
    cluster.start_nodes(nodes);
  });
  const bool has_resumed = is_serving(cluster);
  expect_known_bug(439, [&] { EXPECT_TRUE(has_resumed); });
}

TEST_F(DetachedDisks, ServeAfterBootFromBackups) {
  cluster.back_up_nodes(nodes);
  boot_on_other_disks([&] { cluster.restore_nodes(nodes, RestoreLevel::kFile); });
  const bool has_resumed = is_serving(cluster);
  expect_known_bug(440, [&] { EXPECT_TRUE(has_resumed); });
}

}  // namespace
}  // namespace vrlog::control
