// Sequences of faults that the simulator has found, as scripts that no change of the code diverts.
#include <absl/strings/match.h>

#include "client_fixture.h"
#include "partition/record_batch.h"

namespace vrlog::control {
namespace {

using environment::RestoreLevel;

// Node 1 is the control group. Nodes 2 to 4 hold the topic "events", and node 2 leads it.
class LifecycleScenario : public testing::Test {
 protected:
  LifecycleScenario() {
    cluster.call_admin(1, "cluster.init", {{"control_nodes", {1}}, {"force", true}});
    cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 5}});
    cluster.get_node(1).accept_clients();
  }

  static Json make_move(const Json& nodes) {
    return {{"topic", "events"}, {"partition", 0}, {"nodes", nodes}, {"force", true}};
  }

  void create_topic() {
    cluster.call_admin(1, "topic.create", {{"name", "events"}, {"partitions", 1}});
    cluster.poll_admin(1, "partition.move", make_move({2, 3, 4}));
    world.run_for(10s);
  }

  protocol::ProducePartitionResponse append_record(std::size_t size = 10, int node = 1) {
    // A transfer would copy compressible values in a fraction of their size.
    std::vector<std::uint8_t> value(size);
    value_random.fill_bytes(value);
    const partition::Record record{.value = to_string_view(value)};
    kafka::TestConnection connection(world, client_loop,
                                     cluster.get_node(node).options.kafka_advertised_address);
    return kafka::get_first_partition(connection.call_broker(protocol::ProduceRequest{
        .topics = {{"events", {{0, partition::build_batch({&record, 1}, {})}}}}}));
  }

  environment::FileSystem& get_files(int node) {
    return cluster.get_node(node).machine.get_file_system();
  }

  // The sizes are in proportion to NodeCluster's WAL of 256 KiB.
  static node::NodeOptions make_options() {
    node::NodeOptions options;
    options.replica.fetch_window_size = 4096;
    options.entry_cache_size = 16 << 10;
    options.transfer_chunk_size = 4096;
    options.transfer_rate = 32 << 10;
    return options;
  }

  NodeCluster cluster{5, 5, make_options()};
  environment::World& world = cluster.world;
  environment::Random value_random{1};
  io::EventLoop& client_loop = world.add_machine("client").start_process().get_loop();
};

TEST_F(LifecycleScenario, StateTransferOutlastsSeveralLapsOfTheWal) {
  cluster.get_node(3).options.entry_cache_size = 16 << 20;
  cluster.get_node(3).start_process();
  create_topic();
  cluster.get_node(4).kill_process();
  for (int index = 0; index < 80; ++index) ASSERT_EQ(append_record(4000).base_offset, index);
  // Only node 3 has the missing entries, and it becomes reachable after the transfer has begun.
  cluster.set_partitioned(3, 4, true);
  cluster.get_node(4).start_process();
  world.run_for(3s);
  world.get_fabric().heal_partitions();
  for (int index = 80; index < 280; ++index) {
    ASSERT_EQ(append_record(4000).base_offset, index);
    world.run_for(20ms);
  }
  const node::ShardStatistics statistics = cluster.get_statistics(4).shards.at(0);
  ASSERT_EQ(statistics.transfers.state_transfer_count, 0);
  // The entries that the replica cannot apply must leave room for the other groups of the shard.
  EXPECT_EQ(statistics.storage.wal_full_count, 0)
      << "wal_used_bytes=" << statistics.storage.wal_used_bytes;
  cluster.wait_until_healthy();
  EXPECT_EQ(cluster.find_replica(4).at("end_offset"), 280);
}

TEST_F(LifecycleScenario, ReplicaThatLostItsCheckpointAndItsMembershipBecomesALearner) {
  create_topic();
  append_record();
  cluster.stop_node(4);
  for (const std::string& path : get_files(4).list_files()) {
    if (absl::StrContains(path, "/checkpoint-")) get_files(4).remove_tree(path);
  }
  for (const int node : {2, 3}) cluster.set_partitioned(4, node, true);
  cluster.get_node(4).start_process();
  world.run_for(3s);
  cluster.get_node(4).process->set_paused(true);
  cluster.poll_admin(1, "partition.move", make_move({2, 3, 5}));
  cluster.call_admin(1, "partition.move", make_move({2, 3, 4}));
  // The group stops sending heartbeats to its former member.
  world.run_for(30s);
  cluster.get_node(4).start_process();
  world.get_fabric().heal_partitions();
  cluster.wait_until_healthy();
  EXPECT_EQ(cluster.find_replica(4).at("end_offset"), 1);
}

TEST_F(LifecycleScenario, UnusableReplicaHearsItsGroupBeforeTheNodeAppliesMetadata) {
  create_topic();
  append_record();
  cluster.stop_node(4);
  for (const std::string& path : get_files(4).list_files()) {
    if (absl::StrContains(path, "/checkpoint-")) get_files(4).remove_tree(path);
  }
  // A rebooted node applies no metadata while it probes its own address for a clone.
  cluster.get_node(4).machine.power_off();
  cluster.set_partitioned(4, 4, true);
  cluster.get_node(4).start_process();
  append_record();
  world.run_for(3s);
  world.get_fabric().heal_partitions();
  cluster.wait_until_healthy();
  EXPECT_EQ(cluster.find_replica(4).at("end_offset"), 2);
}

TEST_F(LifecycleScenario, LearnerOutlivesARetargetedMoveWhoseEntryIsPending) {
  create_topic();
  for (const int node : {3, 4}) cluster.get_node(node).machine.stall_disk(20s);
  cluster.call_admin(1, "partition.move", make_move({2, 3, 5}));
  world.run_for(450ms);
  const Json primary = cluster.find_replica(2);
  ASSERT_GT(primary.at("head_op"), primary.at("commit_op"));
  cluster.call_admin(1, "partition.move", make_move({2, 3, 4}));
  world.run_for(15s);
  EXPECT_FALSE(cluster.find_replica(5).is_null());
  world.run_for(30s);
  cluster.wait_until_healthy();
  EXPECT_TRUE(cluster.find_replica(5).is_null());
}

TEST_F(LifecycleScenario, RestoredReplicaResumesWhenAViewChangeInterruptsItsReincarnation) {
  create_topic();
  append_record();
  cluster.get_node(4).kill_process();
  get_files(4).restore_image(get_files(4).capture_image(), RestoreLevel::kFile);
  for (const int node : {2, 3}) cluster.set_partitioned(4, node, true);
  cluster.get_node(4).start_process();
  world.run_for(3s);
  // The reincarnation starts, and waits for its checkpoint.
  cluster.get_node(4).machine.stall_disk(5s);
  world.get_fabric().heal_partitions();
  world.run_for(3s);
  for (const int node : {2, 3}) cluster.get_node(node).machine.power_off();
  for (const int node : {2, 3}) cluster.get_node(node).start_process();
  world.run_for(10s);
  EXPECT_EQ(append_record().base_offset, 1);
  cluster.wait_until_healthy();
  EXPECT_EQ(cluster.find_replica(4).at("membership_epoch"), 1);
}

TEST_F(LifecycleScenario, ReincarnationDoesNotNeedAReadableCheckpoint) {
  create_topic();
  append_record();
  const int previous_epoch = cluster.find_replica(4).at("membership_epoch");
  TestNode& node = cluster.get_node(4);
  node.kill_process();
  get_files(4).restore_image(get_files(4).capture_image(), RestoreLevel::kFile);
  node.start_process();
  node.machine.set_disk_hook([](const environment::DiskOperation& operation) {
    const bool is_checkpoint_read = operation.kind == environment::DiskOperationKind::kRead &&
                                    operation.path.find("/checkpoint-") != std::string_view::npos;
    return is_checkpoint_read ? environment::DiskFault::kError : environment::DiskFault::kNone;
  });
  world.run_for(10s);
  ASSERT_FALSE(node.exit_error) << node.exit_error->message;
  node.machine.set_disk_hook(nullptr);
  cluster.wait_until_healthy();
  EXPECT_EQ(cluster.find_replica(4).at("membership_epoch"), previous_epoch + 1);
  EXPECT_EQ(cluster.find_replica(4).at("end_offset"), 1);
}

TEST_F(LifecycleScenario, RollbackThatRacesWithFinalizeLeavesTheOldBuildRunning) {
  create_topic();
  TestNode& node = cluster.get_node(4);
  const FormatVersion version = node.options.format_versions.max;
  cluster.poll_admin(1, "upgrade.revert", {{"format_version", version.value - 1}});
  world.run_for(10s);
  // The node has cached the metadata, and dies before it raises the floor in its node record.
  node.machine.set_disk_hook([](const environment::DiskOperation& operation) {
    return operation.path.starts_with("/data/node-") ? environment::DiskFault::kLostWrite
                                                     : environment::DiskFault::kNone;
  });
  cluster.get_node(5).machine.stall_disk(3s);
  cluster.call_admin(1, "upgrade.finalize", Json::object());
  world.run_for(2s);
  node.kill_process();
  node.machine.set_disk_hook(nullptr);
  cluster.set_partitioned(1, 4, true);
  node.options.format_versions.max = version - 1;
  node.start_process();
  world.run_for(5s);
  EXPECT_FALSE(node.exit_error) << node.exit_error->message;
}

// Every node is a founder of the topic.
class FounderScenario : public LifecycleScenario {
 protected:
  void found_topic() {
    cluster.call_admin(1, "topic.create", {{"name", "events"}, {"partitions", 1}, {"replicas", 5}});
  }
};

TEST_F(FounderScenario, DiskFromBeforeTheTopicFormsNoMajority) {
  const environment::DiskImage image = get_files(3).capture_image();
  found_topic();
  world.run_for(3s);
  for (const int node : {1, 2}) cluster.get_node(node).kill_process();
  cluster.get_node(4).accept_clients();
  ASSERT_EQ(append_record(10, 4).base_offset, 0);
  for (const int node : {3, 4, 5}) cluster.get_node(node).machine.power_off();
  get_files(3).restore_image(image, RestoreLevel::kBlock);
  for (const int node : {1, 2, 3}) cluster.get_node(node).start_process();
  cluster.get_node(1).accept_clients();
  world.run_for(10s);
  EXPECT_NE(append_record().error, protocol::kNoError);
  for (const int node : {4, 5}) cluster.get_node(node).start_process();
  world.run_for(10s);
  EXPECT_EQ(append_record().base_offset, 1);
}

TEST_F(FounderScenario, NodeThatMissedTheFirstEpochStartsAsAMember) {
  cluster.get_node(4).process->set_paused(true);
  found_topic();
  cluster.call_admin(1, "topic.alter", {{"name", "events"}, {"replicas", 3}, {"force", true}});
  cluster.call_admin(1, "partition.move", make_move({2, 3, 4}));
  world.run_for(10s);
  ASSERT_GT(cluster.find_replica(2).at("membership_epoch"), 0);
  cluster.get_node(3).kill_process();
  cluster.get_node(4).start_process();
  world.run_for(10s);
  EXPECT_NE(cluster.find_replica(4).at("role"), "learner");
}

}  // namespace
}  // namespace vrlog::control
