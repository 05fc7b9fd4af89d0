// A control group that has lost metadata, and disks and processes that must not return.
#include "control/primary/admission.h"
#include "control_model/model_cluster.h"
#include "data_fixture.h"

namespace vrlog::control {
namespace {

class RestoredControlGroup : public DataFixture {
 protected:
  // Nodes 1 and 2 commit changes that node 3 misses, and then stop. The other nodes restart, so
  // none remembers the WAL position of node 1.
  RestoredControlGroup() {
    kill_nodes({3});
    world.run_for(5s);
    copy_disks({1});
    lost_topic_id = create_topic("lost", {4, 5, 6});
    EXPECT_EQ(append_record(4, "lost", "value"), 0);
    kill_nodes({1, 2, 4, 5, 6});
    start_nodes({4, 5, 6});
  }

  void start_outdated_majority() {
    restore_disks({1}, RestoreLevel::kBlock);
    start_nodes({3});
    supervise_nodes(10s);
  }

  void expect_no_changes() {
    EXPECT_TRUE(has_error(cluster.try_admin(1, "topic.create", {{"name", "refused"}}),
                          ErrorCode::kFailedPrecondition, "recover-metadata"));
    const Json status = cluster.call_admin(1, "cluster.status");
    EXPECT_EQ(status["is_healthy"], false);
    EXPECT_THAT(status, ContainsText("recover-metadata"));
  }

  void recover_metadata() {
    cluster.call_admin(4, "cluster.recover_metadata");
    cluster.get_node(2).wipe_disk();
    start_nodes({2});
    supervise_nodes(10s);
    cluster.wait_until_healthy();
    EXPECT_EQ(get_topic_id("lost"), lost_topic_id);
  }

  Json get_topic_id(const std::string& name) {
    return cluster.call_admin(1, "topic.describe", {{"name", name}})["topic_id"];
  }

  Json lost_topic_id;
};

TEST_P(RestoredControlGroup, ChangesNothingUntilItHasTheMetadataOfItsNodes) {
  start_outdated_majority();
  const Json version = cluster.call_admin(3, "cluster.status")["metadata_version"];
  expect_no_changes();
  EXPECT_EQ(append_record(4, "lost", "value"), 1);
  EXPECT_EQ(cluster.call_admin(3, "cluster.status")["metadata_version"], version);

  recover_metadata();
  EXPECT_GT(create_topic("new", {4, 5, 6}), lost_topic_id);
  EXPECT_EQ(append_record(1, "lost", "value"), 2);
  EXPECT_TRUE(
      has_error(cluster.try_admin(4, "cluster.recover_metadata"), ErrorCode::kFailedPrecondition));
}

TEST_P(RestoredControlGroup, KeepsTheTopicsOfBothHistoriesAfterItHasPassedTheLostVersion) {
  const Json lost_version = cluster.call_admin(4, "cluster.status")["metadata_version"];
  kill_nodes({4, 5, 6});
  start_outdated_majority();
  const Json conflicting_id = create_topic("lost", {1});
  EXPECT_NE(conflicting_id, lost_topic_id);
  for (int offset = 0; offset < 3; ++offset) EXPECT_EQ(append_record(1, "lost", "value"), offset);
  for (int index = 0; cluster.call_admin(1, "cluster.status")["metadata_version"] <= lost_version;
       ++index) {
    create_topic(fmt::format("topic-{}", index), {3});
  }

  start_nodes({4, 5, 6});
  supervise_nodes(10s);
  expect_no_changes();
  recover_metadata();
  const std::string new_name = "lost-conflict-" + conflicting_id.dump();
  EXPECT_EQ(get_topic_id(new_name), conflicting_id);
  EXPECT_EQ(append_record(1, "lost", "value"), 1);
  EXPECT_EQ(append_record(4, new_name, "value"), 3);
}

class NodeIdentity : public DataFixture {
 protected:
  void expect_clone_refused(const TestNode& clone) {
    const std::uint32_t node = clone.options.node_id.value;
    world.run_for(5s);
    ASSERT_TRUE(clone.exit_error) << "node=" << node;
    EXPECT_EQ(clone.exit_error->code, ErrorCode::kRefused);
    EXPECT_FALSE(cluster.get_node(node).exit_error);
  }
};

TEST_P(NodeIdentity, ARetiredDiskNeverRegistersAgain) {
  copy_disks({4});
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(append_record(5, "events", "value"), round);
    world.run_for(2s);
    kill_nodes({5, 6});
    restore_disks({4}, RestoreLevel::kBlock);
    world.run_for(5s);
    ASSERT_TRUE(cluster.get_node(4).exit_error) << "round=" << round;
    EXPECT_EQ(cluster.get_node(4).exit_error->code, ErrorCode::kRestartRequired);
    start_nodes({4, 5, 6});
    supervise_nodes(10s);
    cluster.wait_until_healthy();
  }
}

TEST_P(NodeIdentity, ACloneOfARunningNodeIsRefusedAndDisturbsNothing) {
  const Json version = cluster.wait_until_healthy()["metadata_version"];
  for (const RestoreLevel level : {RestoreLevel::kBlock, RestoreLevel::kFile}) {
    for (const int node : {1, 2, 4}) {
      TestNode& clone = cluster.add_machine(node);
      clone.machine.get_file_system().restore_image(get_files(node).capture_image(), level);
      clone.start_process();
      expect_clone_refused(clone);
    }
  }
  EXPECT_EQ(cluster.wait_until_healthy()["metadata_version"], version);
}

TEST_P(NodeIdentity, ACloneThatAdvertisesTheAddressOfTheOriginalIsRefused) {
  const Json version = cluster.wait_until_healthy()["metadata_version"];
  for (const int node : {1, 2, 4}) {
    TestNode& clone = cluster.add_machine(node);
    clone.options.peer_advertised_address = cluster.get_node(node).options.peer_advertised_address;
    clone.machine.get_file_system().restore_image(get_files(node).capture_image(),
                                                  RestoreLevel::kBlock);
    // The clone reaches the other nodes first.
    world.get_fabric().set_partitioned(clone.machine, cluster.get_node(node).machine, true);
    clone.start_process();
    world.run_for(20ms);
    world.get_fabric().heal_partitions();
    expect_clone_refused(clone);
  }
  EXPECT_EQ(cluster.wait_until_healthy()["metadata_version"], version);
}

TEST_P(NodeIdentity, AnEmptyNodeAtTheAddressOfADeadOneJoinsOnlyThroughItsSeeds) {
  TestNode& node = cluster.get_node(4);
  kill_nodes({4});
  node.wipe_disk();
  node.options.seeds = {node.options.peer_advertised_address};
  start_nodes({4});
  world.run_for(30s);
  EXPECT_TRUE(
      has_error(cluster.try_admin(4, "cluster.status"), ErrorCode::kUnavailable, "has not joined"));
  EXPECT_EQ(cluster.call_admin(1, "cluster.status")["live_node_count"], 5);
}

TEST(Admission, DetectsAProcessWhoseWalPositionHasDecreased) {
  ModelCluster cluster(3, 3);
  const NodeRegistration node = *cluster.get_metadata().find_node(NodeId{2});
  const WalWitness witness{node.disk_id, node.process_id, {8192}};
  Register request{.node = node, .boot_wal_positions = {0}};
  request.reports.node.wal_positions = {8192};
  EXPECT_FALSE(find_refusal(cluster.view, request, &witness));
  request.reports.node.wal_positions = {4096};
  EXPECT_EQ(find_refusal(cluster.view, request, &witness).value().cause,
            SessionEndCause::kDiskRollback);
}

INSTANTIATE_TEST_SUITE_P(Formats, RestoredControlGroup, testing::Values(3, 4));
INSTANTIATE_TEST_SUITE_P(Formats, NodeIdentity, testing::Values(3, 4));

}  // namespace
}  // namespace vrlog::control
