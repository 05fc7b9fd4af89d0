// A snapshot restore of one volume of a node, which its other volume must not hide.
#include "client_fixture.h"
#include "fault_cluster.h"
#include "partition/record_batch.h"

namespace vrlog::control {
namespace {

using testing::HasSubstr;

// Node 4 has the only replicas of "events" and "busy", on different volumes. The control group on
// nodes 1 to 3 is the only witness of its positions.
class VolumeRestore : public testing::Test {
 protected:
  static node::NodeOptions make_options() {
    node::NodeOptions options;
    options.data_directories = {"/disk-1", "/disk-2"};
    return options;
  }

  VolumeRestore() {
    cluster.call_admin(1, "cluster.init", {{"control_nodes", {1, 2, 3}}, {"format_version", 7}});
    cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 4}});
    for (const char* name : {"events", "busy"}) {
      cluster.call_admin(1, "topic.create",
                         {{"name", name}, {"replicas", 1}, {"assignments", {{4}}}});
      cluster.wait_until_healthy();
    }
    node.accept_clients();
    restored_path = cluster.find_replica(4, "events").at("data_directory");
    other_path = cluster.find_replica(4, "busy").at("data_directory");
    EXPECT_NE(restored_path, other_path);
    append_record("events");
  }

  void finalize_format() {
    cluster.poll_admin(1, "upgrade.finalize", {});
    cluster.wait_until_idle();
  }

  void append_record(const std::string& topic) {
    const partition::Record record{.value = "value"};
    const protocol::ProduceRequest request{
        .topics = {{topic, {{0, partition::build_batch({&record, 1}, {})}}}}};
    kafka::TestConnection connection(world, client_loop, node.options.kafka_advertised_address);
    ASSERT_EQ(kafka::get_first_partition(connection.call_broker(request)).error,
              protocol::KafkaError{});
  }

  // The snapshot lacks one record, whose position the control group has heard and committed.
  environment::DiskImage take_outdated_snapshot() {
    environment::DiskImage image = files.capture_image();
    append_record("events");
    world.run_for(15s);
    return image;
  }

  // Returns how often the node has found that its disk was restored.
  int reboot_node() {
    int restart_count = 0;
    node.machine.power_off();
    node.start_process();
    while (world.run_until([&] { return node.exit_error.has_value(); }, 20s) &&
           node.exit_error->code == ErrorCode::kRestartRequired && ++restart_count < 5)
      node.start_process();
    node.accept_clients();
    return restart_count;
  }

  void expect_detected_restore(const environment::DiskImage& image) {
    node.machine.power_off();
    files.restore_directory(image, restored_path, environment::RestoreLevel::kBlock);
    EXPECT_EQ(reboot_node(), 1);
    EXPECT_THAT(cluster.find_replica(4).at("wait_reason").get<std::string>(),
                HasSubstr("confirm-restore"));
  }

  void fail_volume(const std::string& path) {
    node.machine.set_disk_hook([path](const environment::DiskOperation& operation) {
      return operation.path.starts_with(path) ? environment::DiskFault::kError
                                              : environment::DiskFault::kNone;
    });
  }

  void set_isolated(bool is_isolated) {
    for (const int index : {1, 2, 3}) cluster.set_partitioned(4, index, is_isolated);
  }

  NodeCluster cluster{4, 4, make_options()};
  environment::World& world = cluster.world;
  TestNode& node = cluster.get_node(4);
  environment::FileSystem& files = node.machine.get_file_system();
  io::EventLoop& client_loop = world.add_machine("client").start_process().get_loop();
  std::string restored_path;
  std::string other_path;
};

TEST_F(VolumeRestore, IsDetectedBesideABusyVolume) {
  finalize_format();
  const environment::DiskImage image = take_outdated_snapshot();
  set_isolated(true);
  for (int index = 0; index < 50; ++index) append_record("busy");
  node.machine.power_off();
  set_isolated(false);
  expect_detected_restore(image);
}

TEST_F(VolumeRestore, IsDetectedBesideAnUnmountedVolume) {
  finalize_format();
  const environment::DiskImage image = take_outdated_snapshot();
  node.machine.power_off();
  files.wipe_directory(other_path);
  expect_detected_restore(image);
}

TEST_F(VolumeRestore, IsDetectedByTheNextControlPrimaryAfterTheRemovalOfAVolume) {
  finalize_format();
  const environment::DiskImage image = take_outdated_snapshot();
  node.options.data_directories = {restored_path};
  EXPECT_EQ(reboot_node(), 0);
  node.machine.power_off();
  for (const int index : {1, 2, 3}) cluster.get_node(index).start_process();
  expect_detected_restore(image);
}

TEST_F(VolumeRestore, IsDetectedOnTheReturnOfAnAbsentVolume) {
  finalize_format();
  const environment::DiskImage image = take_outdated_snapshot();
  node.options.data_directories = {other_path};
  EXPECT_EQ(reboot_node(), 0);
  node.machine.power_off();
  files.restore_directory(image, restored_path, environment::RestoreLevel::kBlock);
  node.options.data_directories = {restored_path, other_path};
  EXPECT_EQ(reboot_node(), 1);
}

// Bug 1218. The first boot raises the positions, and reaches no other node.
TEST_F(VolumeRestore, IsDetectedAfterAnUnregisteredBootWithAnotherShardCount) {
  finalize_format();
  const environment::DiskImage image = take_outdated_snapshot();
  node.machine.power_off();
  files.restore_directory(image, restored_path, environment::RestoreLevel::kBlock);
  files.wipe_directory(other_path);
  node.shard_count = 2;
  set_isolated(true);
  EXPECT_EQ(reboot_node(), 0);
  set_isolated(false);
  EXPECT_EQ(reboot_node(), 1);
  EXPECT_THAT(cluster.find_replica(4).at("wait_reason").get<std::string>(),
              HasSubstr("confirm-restore"));
}

// Each of these boots ends at another point of its registration.
TEST_F(VolumeRestore, IsNotSuspectedAfterInterruptedBootsWithOtherShardCounts) {
  finalize_format();
  for (Duration uptime = 1ms; uptime < 3s; uptime += uptime / 2) {
    node.machine.power_off();
    node.shard_count = 3 - node.shard_count;
    node.start_process();
    world.run_for(uptime);
    ASSERT_FALSE(node.exit_error) << node.exit_error->message;
  }
  EXPECT_EQ(reboot_node(), 0);
  append_record("events");
}

TEST_F(VolumeRestore, FromBeforeTheFinalizeIsDetected) {
  const environment::DiskImage image = take_outdated_snapshot();
  finalize_format();
  node.options.data_directories = {restored_path};
  EXPECT_EQ(reboot_node(), 0);
  expect_detected_restore(image);
}

TEST_F(VolumeRestore, OfOneSnapshotIsDetectedEachTimeAndThenAccepted) {
  finalize_format();
  node.options.data_directories = {restored_path};
  EXPECT_EQ(reboot_node(), 0);
  const environment::DiskImage image = take_outdated_snapshot();
  for (int round = 0; round < 3; ++round) {
    expect_detected_restore(image);
    cluster.call_admin(4, "node.confirm_restore");
    cluster.wait_until_healthy();
    EXPECT_EQ(reboot_node(), 0);
    append_record("events");
  }
}

// Bug 4280. The last boot takes the node files of other_path, whose metadata is as old as the
// positions that restored_path has stored.
TEST_F(VolumeRestore, IsNotSuspectedAfterAnUnregisteredBootOnAStaleVolume) {
  finalize_format();
  node.machine.power_off();
  fail_volume(other_path);
  EXPECT_EQ(reboot_node(), 0);
  append_record("events");
  world.run_for(15s);
  node.machine.power_off();
  fail_volume(restored_path);
  set_isolated(true);
  for (int boot = 0; boot < 3; ++boot) EXPECT_EQ(reboot_node(), 0);
  node.machine.power_off();
  node.machine.set_disk_hook(nullptr);
  set_isolated(false);
  EXPECT_EQ(reboot_node(), 0);
}

// Bug 4851. The second boot retires the DiskId of the first, and the third is on that volume again.
TEST_F(VolumeRestore, IsNotSuspectedAfterRestartsOnAlternatingVolumes) {
  for (const std::string& path : {other_path, restored_path, other_path}) {
    node.kill_process();
    fail_volume(path);
    node.start_process();
    world.run_for(20s);
    ASSERT_FALSE(node.exit_error) << node.exit_error->message;
  }
  node.accept_clients();
  append_record("events");
}

TEST_F(VolumeRestore, IsNotSuspectedAfterRebootsOnAlternatingVolumes) {
  finalize_format();
  for (const std::string& path : {other_path, restored_path, other_path}) {
    node.machine.power_off();
    fail_volume(path);
    ASSERT_EQ(reboot_node(), 0);
  }
  append_record("events");
}

TEST_F(VolumeRestore, OfTheRemainingVolumeIsDetectedAtFormat7) {
  node.machine.power_off();
  fail_volume(other_path);
  ASSERT_EQ(reboot_node(), 0);
  expect_detected_restore(take_outdated_snapshot());
}

TEST_F(VolumeRestore, OfTheRemainingVolumeIsDetectedDespiteItsNewDiskId) {
  finalize_format();
  node.machine.power_off();
  fail_volume(other_path);
  ASSERT_EQ(reboot_node(), 0);
  expect_detected_restore(take_outdated_snapshot());
}

TEST_F(VolumeRestore, IsNotSuspectedAfterAnAbsenceOrARevert) {
  finalize_format();
  for (const std::vector<std::string>& paths :
       {std::vector{restored_path}, std::vector{restored_path, other_path}}) {
    node.options.data_directories = paths;
    EXPECT_EQ(reboot_node(), 0);
    append_record("events");
  }
  cluster.poll_admin(1, "upgrade.revert", {{"format_version", 7}});
  EXPECT_EQ(reboot_node(), 0);
  finalize_format();
  node.shard_count = 2;
  EXPECT_EQ(reboot_node(), 0);
  append_record("busy");
  EXPECT_EQ(cluster.call_admin(1, "cluster.verify").at("differences"), Json::array());
}

// Bug 1217. The next control primary has only the committed positions.
TEST(VolumeRestoreOfControlPrimary, IsDetectedBesideAnUnmountedVolume) {
  for (const Duration delay : {0s, 4s}) {
    FaultClusterOptions options;
    options.node_options.data_directories = {"/disk-1", "/disk-2"};
    FaultCluster cluster(options);
    const int node = cluster.call_admin(1, "cluster.status").at("control_primary");
    cluster.create_topic("sole", {{node}});
    cluster.run_for(delay);
    const std::string path = cluster.find_replica(node, "sole").at("data_directory");
    environment::FileSystem& files = cluster.get_files(node);
    const environment::DiskImage image = files.capture_image();
    cluster.append_value(node, "acknowledged", "sole");
    cluster.run_for(2s);
    cluster.power_off_nodes({node});
    files.restore_directory(image, path, environment::RestoreLevel::kBlock);
    files.wipe_directory(path == "/disk-1" ? "/disk-2" : "/disk-1");
    cluster.start_nodes({node});
    cluster.run_for(20s);
    EXPECT_FALSE(cluster.try_append(node, "later", "sole"));
  }
}

}  // namespace
}  // namespace vrlog::control
