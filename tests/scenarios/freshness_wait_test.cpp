// A rebooted member waits for a third member whose node runs but cannot report its log.
#include <absl/strings/match.h>

#include "node_cluster.h"

namespace vrlog::control {
namespace {

void reboot_node(TestNode& node) {
  node.machine.power_off();
  node.start_process();
}

void expect_wait_for_node_3(NodeCluster& cluster) {
  cluster.world.run_for(20s);
  const Json replica = cluster.find_replica(2);
  EXPECT_EQ(replica.at("role"), "view_change");
  EXPECT_THAT(replica.at("wait_reason").get<std::string>(),
              testing::AllOf(testing::HasSubstr("attest-disk"), testing::HasSubstr("nodes [3]")));
}

// Reboots nodes 2 and 3, and returns the path of the checkpoint that node 3 cannot read.
std::string reboot_with_unreadable_checkpoint(NodeCluster& cluster) {
  cluster.initialize_cluster(1);
  cluster.stop_node(3);
  environment::FileSystem& files = cluster.get_node(3).machine.get_file_system();
  std::vector<std::string> paths = files.list_files();
  std::erase_if(paths, [](const std::string& path) {
    return !absl::StrContains(path, fmt::format("/{}-0/checkpoint", kFirstUserTopic));
  });
  EXPECT_EQ(paths.size(), 1U);
  files.mark_unreadable(paths.at(0), 0);
  for (const int node : {2, 3}) reboot_node(cluster.get_node(node));
  return paths.at(0);
}

TEST(FreshnessWait, ForALostCheckpointEndsWithAnAttestation) {
  NodeCluster cluster(3);
  reboot_with_unreadable_checkpoint(cluster);
  expect_wait_for_node_3(cluster);
  cluster.call_admin(1, "node.attest_disk", {{"node_ids", {2}}});
  cluster.wait_until_healthy();
}

TEST(FreshnessWait, ForACheckpointThatIsReadableAgainEndsWithARestart) {
  NodeCluster cluster(3);
  const std::string path = reboot_with_unreadable_checkpoint(cluster);
  expect_wait_for_node_3(cluster);
  TestNode& node = cluster.get_node(3);
  environment::FileSystem& files = node.machine.get_file_system();
  files.overwrite_bytes(path, 0, files.read_file(path));
  node.kill_process();
  node.start_process();
  cluster.wait_until_healthy();
}

TEST(FreshnessWait, ForAnOldBuildOnABackupEndsWithTheNewBuild) {
  NodeCluster cluster(3);
  TestNode& node = cluster.get_node(3);
  const FormatVersion version = node.options.format_versions.max;
  cluster.call_admin(1, "cluster.init",
                     {{"control_nodes", {1, 2, 3}}, {"format_version", version.value - 1}});
  cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 3}});
  cluster.call_admin(1, "topic.create", {{"name", "events"}, {"partitions", 1}, {"replicas", 3}});
  cluster.wait_until_healthy();
  const environment::DiskImage image = node.machine.get_file_system().capture_image();
  cluster.poll_admin(1, "upgrade.finalize", {});

  node.machine.power_off();
  node.machine.get_file_system().restore_image(image, environment::RestoreLevel::kFile);
  node.options.format_versions.max = version - 1;
  node.start_process();
  reboot_node(cluster.get_node(2));
  expect_wait_for_node_3(cluster);

  node.kill_process();
  node.options.format_versions.max = version;
  node.start_process();
  cluster.wait_until_healthy();
}

}  // namespace
}  // namespace vrlog::control
