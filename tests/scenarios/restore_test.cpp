// Old copies of a disk from a time when it held a group's only member.
#include "node_cluster.h"

namespace vrlog::control {
namespace {

using environment::RestoreLevel;

class SoleMember : public testing::Test {
 protected:
  SoleMember() {
    add_node(1);
    cluster.call_admin(1, "cluster.init", {{"control_nodes", {1}}, {"force", true}});
    cluster.wait_until_healthy();
    cluster.call_admin(1, "topic.create", {{"name", "events"}, {"partitions", 1}, {"replicas", 1}});
    cluster.wait_until_healthy();
  }

  // Node 1 is the only seed.
  void add_node(std::uint32_t node_id) {
    TestNode& node = cluster.add_machine(node_id);
    node.options.seeds.resize(1);
    node.start_process();
  }

  // Later boots of node 1 have one seed again, as after a restore of its configuration.
  void grow_cluster() {
    for (const int node : {2, 3}) add_node(node);
    TestNode& first_node = cluster.get_node(1);
    first_node.options.seeds.push_back(cluster.get_node(2).options.peer_advertised_address);
    first_node.start_process();
    cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 3}});
    first_node.options.seeds.resize(1);
  }

  void grow_control_group() {
    grow_cluster();
    cluster.poll_admin(1, "cluster.set_control_nodes", {{"control_nodes", {1, 2, 3}}});
    cluster.call_admin(1, "topic.alter", {{"name", "events"}, {"replicas", 3}});
    cluster.wait_until_healthy();
  }

  static Json make_move(std::uint32_t node) {
    return {{"topic", "events"}, {"partition", 0}, {"nodes", {node}}};
  }

  void move_partition(std::uint32_t node) {
    cluster.poll_admin(1, "partition.move", make_move(node));
    cluster.world.run_for(10s);
  }

  void copy_disk(std::uint32_t node) {
    image_ = cluster.get_node(node).machine.get_file_system().capture_image();
  }

  void restore_disk(std::uint32_t index, RestoreLevel level = RestoreLevel::kFile) {
    TestNode& node = cluster.get_node(index);
    node.kill_process();
    node.machine.get_file_system().restore_image(image_.value(), level);
    node.start_process();
  }

  // Node 2 commits a move to node 3, of which the control group on node 1 hears nothing.
  void commit_unreported_move() {
    cluster.call_admin(1, "partition.move", make_move(3));
    while (cluster.find_replica(3).is_null()) cluster.world.run_for(1ms);
    for (const int node : {2, 3}) cluster.set_partitioned(1, node, true);
    cluster.world.run_for(5s);
    ASSERT_EQ(cluster.find_replica(3)["role"], "primary");
  }

  NodeCluster cluster{0};

 private:
  std::optional<environment::DiskImage> image_;
};

TEST_F(SoleMember, ThatIsItsOwnOnlySeedAdmitsNoSecondNode) {
  add_node(2);
  cluster.world.run_for(30s);
  EXPECT_EQ(cluster.wait_until_healthy()["nodes"].size(), 1);
  TestNode& node = cluster.get_node(1);
  node.options.seeds.push_back(cluster.get_node(2).options.peer_advertised_address);
  node.start_process();
  cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 2}});
}

TEST_F(SoleMember, OfTheControlGroupWaitsHoweverLongLaterMembersAreSilent) {
  copy_disk(1);
  grow_control_group();
  for (const int node : {2, 3}) cluster.set_partitioned(1, node, true);
  restore_disk(1);
  cluster.world.run_for(10min);
  EXPECT_EQ(cluster.find_replica(1, kControlTopicName)["role"], "recovering");
  EXPECT_EQ(cluster.find_replica(1)["role"], "recovering");
}

TEST_F(SoleMember, OfTheControlGroupRejoinsThroughNodesThatItsCopyDoesNotName) {
  copy_disk(1);
  grow_control_group();
  restore_disk(1);
  cluster.poll_admin(1, "node.status", {}, {{"is_ready", true}});
  EXPECT_EQ(cluster.wait_until_healthy(1)["live_node_count"], 3);
}

TEST_F(SoleMember, OfTheControlGroupResumesOnceAnOperatorConfirms) {
  copy_disk(1);
  restore_disk(1);
  EXPECT_THAT(cluster.find_replica(1, kControlTopicName), ContainsText("node confirm-restore"));
  EXPECT_EQ(cluster.call_admin(1, "node.confirm_restore")["replica_count"], 2);
  cluster.wait_until_healthy();
  cluster.get_node(1).start_process();
  cluster.wait_until_healthy();
  EXPECT_EQ(cluster.call_admin(1, "node.confirm_restore")["replica_count"], 0);
}

TEST_F(SoleMember, OfTheControlGroupRefusesAConfirmationThatAnotherNodeContradicts) {
  grow_cluster();
  cluster.world.run_for(1s);
  copy_disk(1);
  cluster.poll_admin(3, "cluster.set_control_nodes", {{"control_nodes", {2}}, {"force", true}});
  cluster.get_node(2).kill_process();
  restore_disk(1);
  cluster.world.run_for(2min);
  EXPECT_TRUE(has_error(cluster.try_admin(1, "node.confirm_restore"),
                        ErrorCode::kFailedPrecondition, "control group"));
}

TEST_F(SoleMember, DoesNotResumeAfterItsUnreportedMoveIsReverted) {
  grow_cluster();
  move_partition(2);
  copy_disk(2);
  ASSERT_NO_FATAL_FAILURE(commit_unreported_move());
  cluster.set_partitioned(2, 3, true);
  restore_disk(2);
  cluster.set_partitioned(1, 2, false);
  cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 2}});
  EXPECT_EQ(cluster.call_admin(1, "partition.move", make_move(2))["is_complete"], false);
  cluster.world.run_for(20s);
  EXPECT_EQ(cluster.find_replica(2)["role"], "recovering");

  cluster.world.get_fabric().heal_partitions();
  cluster.world.run_for(20s);
  cluster.wait_until_healthy();
  EXPECT_EQ(cluster.find_replica(2)["role"], "primary");
}

TEST_F(SoleMember, ResumesInTheEpochThatFollowsAnAbandonedMove) {
  grow_cluster();
  move_partition(2);
  cluster.set_partitioned(2, 3, true);
  cluster.call_admin(1, "partition.move", make_move(3));
  cluster.get_node(3).kill_process();
  cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 2}});
  move_partition(2);
  copy_disk(2);
  restore_disk(2);
  cluster.world.run_for(30s);
  EXPECT_EQ(cluster.find_replica(2)["role"], "recovering");
  const auto metadata = cluster.get_statistics(1).metadata;
  EXPECT_FALSE(metadata->find_topic("events")->partitions[0]->has_abandoned_move);
  cluster.call_admin(2, "node.confirm_restore");
  cluster.poll_admin(2, "node.status", {}, {{"is_ready", true}});
}

TEST_F(SoleMember, ResumesDuringAMoveOnceAnOperatorConfirms) {
  grow_cluster();
  move_partition(2);
  copy_disk(2);
  cluster.set_partitioned(2, 3, true);
  cluster.call_admin(1, "partition.move", make_move(3));
  restore_disk(2);
  cluster.world.run_for(30s);
  EXPECT_EQ(cluster.find_replica(2)["role"], "recovering");
  EXPECT_EQ(cluster.call_admin(2, "node.confirm_restore")["replica_count"], 1);
  cluster.set_partitioned(2, 3, false);
  cluster.wait_until_healthy();
}

TEST_F(SoleMember, LeadsNothingBeforeTheControlGroupHasCheckedItsDiskForARollback) {
  grow_cluster();
  move_partition(2);
  copy_disk(2);
  move_partition(3);
  cluster.world.get_fabric().set_isolated(cluster.get_node(2).machine, true);
  restore_disk(2, RestoreLevel::kBlock);
  cluster.world.run_for(1s);
  EXPECT_NE(cluster.find_replica(2)["role"], "primary");
}

TEST_F(SoleMember, WithTheStrictQuorumNeverResumesARolledBackEpoch) {
  grow_cluster();
  move_partition(2);
  TestNode& node = cluster.get_node(2);
  node.options.replica.cold_start_quorum = vsr::ColdStartQuorum::kStrict;
  node.start_process();
  cluster.poll_admin(2, "node.status", {}, {{"is_ready", true}});
  copy_disk(2);
  move_partition(3);
  cluster.world.get_fabric().set_isolated(node.machine, true);
  restore_disk(2, RestoreLevel::kBlock);
  cluster.world.run_for(10min);
  EXPECT_NE(cluster.find_replica(2)["role"], "primary");
}

TEST_F(SoleMember, ThatRebootsDuringAMoveResumesOnceTheTargetHasAnswered) {
  grow_cluster();
  move_partition(2);
  cluster.set_partitioned(2, 3, true);
  cluster.call_admin(1, "partition.move", make_move(3));
  cluster.world.run_for(1s);
  cluster.get_node(2).machine.power_off();
  cluster.get_node(2).start_process();
  cluster.world.run_for(30s);
  EXPECT_EQ(cluster.find_replica(2)["role"], "view_change");
  cluster.set_partitioned(2, 3, false);
  cluster.wait_until_healthy();
}

TEST_F(SoleMember, RestartsWithoutAControlQuorum) {
  grow_cluster();
  move_partition(2);
  cluster.get_node(1).kill_process();
  cluster.get_node(2).start_process();
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster.find_replica(2)["role"], "primary");
}

}  // namespace
}  // namespace vrlog::control
