// A founder that was down when its topic was created may instead have been rolled back to that
// time.
#include "node_cluster.h"

namespace vrlog::control {
namespace {

// Node 3 is the control group. Node 1 misses the creation of the topic, and node 2 then fails.
void create_topic_without_node_1(NodeCluster& cluster) {
  cluster.call_admin(3, "cluster.init", {{"control_nodes", {3}}, {"force", true}});
  cluster.poll_admin(3, "cluster.status", {}, {{"live_node_count", 3}});
  cluster.world.run_for(1s);
  cluster.get_node(1).kill_process();
  cluster.call_admin(3, "topic.create", {{"name", "events"}, {"partitions", 1}, {"replicas", 3}});
  cluster.world.run_for(1s);
  cluster.get_node(2).kill_process();
}

bool is_topic_served(NodeCluster& cluster) {
  cluster.world.run_for(5s);
  const Json role = cluster.find_replica(1).at("role");
  return role == "primary" || role == "backup";
}

TEST(FoundingProof, SurvivesACrashOfTheProcess) {
  NodeCluster cluster(3);
  create_topic_without_node_1(cluster);
  cluster.get_node(1).start_process();
  EXPECT_TRUE(is_topic_served(cluster));
}

TEST(FoundingProof, NoCrashDuringTheFoundingRegainsItAfterAReboot) {
  NodeCluster cluster(3);
  create_topic_without_node_1(cluster);
  TestNode& node = cluster.get_node(1);
  node.machine.power_off();
  node.start_process();
  node.machine.set_disk_hook([](const environment::DiskOperation& operation) {
    return operation.path.ends_with("/records-0") ? environment::DiskFault::kKill
                                                  : environment::DiskFault::kNone;
  });
  ASSERT_TRUE(cluster.world.run_until([&] { return !node.process->is_alive(); }));
  node.machine.set_disk_hook(nullptr);
  node.start_process();
  EXPECT_FALSE(is_topic_served(cluster));
  cluster.call_admin(3, "node.attest_disk", {{"node_ids", {1}}});
  EXPECT_TRUE(is_topic_served(cluster));
}

}  // namespace
}  // namespace vrlog::control
