// Bug 413: a machine reboots while another member of three is absent.
#include "fault_cluster.h"
#include "known_bug.h"
#include "node/schemas.h"
#include "storage/saved_witness.h"

namespace vrlog::control {
namespace {

using environment::DiskImage;
using environment::RestoreLevel;

const FaultClusterOptions kSeparateControlGroup{
    .node_count = 6, .members = {4, 5, 6}, .rack_count = 3};

bool is_serving(FaultCluster& cluster, int node) {
  cluster.run_for(10s);
  return cluster.try_append(node, "later").has_value();
}

Result<std::size_t> save_witness(FaultCluster& cluster, int index) {
  TestNode& node = cluster.get_node(index);
  Result<std::size_t> replica_count =
      storage::save_witness(node.machine.start_process().get_loop().get_disk(),
                            {.support = node::make_format_support(node.options.format_versions),
                             .volatile_memory = node.memory},
                            node.options.list_data_directories(), node.machine.get_wall_time());
  node.kill_process();
  return replica_count;
}

// Returns the disk as the shutdown has left it.
DiskImage shut_down_machine(FaultCluster& cluster, int index) {
  cluster.stop_nodes({index});
  EXPECT_GT(save_witness(cluster, index).value(), 0);
  cluster.power_off_nodes({index});
  return cluster.get_files(index).capture_image();
}

void boot_from_image(FaultCluster& cluster, int index, const DiskImage& image) {
  cluster.power_off_nodes({index});
  cluster.get_files(index).restore_image(image, RestoreLevel::kBlock);
  cluster.start_nodes({index});
}

// A lease of a silent member ends within 11 minutes.
void attest_when_permitted(FaultCluster& cluster, int node) {
  for (Duration delay{}; delay <= 11min; delay += 5s) {
    const Json failures =
        cluster.call_admin(node, "node.attest_disk", {{"node_ids", {node}}}).at("failures");
    if (failures.empty()) return;
    ASSERT_THAT(failures.dump(), testing::HasSubstr("is silent"));
    cluster.run_for(5s);
  }
  FAIL() << "node=" << node << " refuses the attestation";
}

TEST(RebootAfterLongAbsence, OfEitherMemberNeedsNoAttestation) {
  FaultCluster cluster;
  cluster.kill_nodes({3});
  cluster.run_for(1min);
  for (const int node : {2, 1}) {
    cluster.power_off_nodes({node});
    cluster.start_nodes({node});
    ASSERT_TRUE(is_serving(cluster, 1)) << node;
  }
  cluster.start_nodes({3});
  cluster.wait_until_recovered();
  EXPECT_EQ(cluster.read_values(3), (Values{"later", "later"}));
}

TEST(RebootAfterLongAbsence, LetsTheAbsentMemberReplaceAFailedOneOnceItHasRegistered) {
  FaultCluster cluster(kSeparateControlGroup);
  cluster.kill_nodes({6});
  cluster.run_for(1min);
  cluster.append_value(5, "value");
  cluster.kill_nodes({4});
  cluster.start_nodes({6});
  EXPECT_TRUE(is_serving(cluster, 5));
}

TEST(RebootAfterLongAbsence, LetsTheAbsentMemberOfThreeNodesReplaceAFailedOne) {
  FaultCluster cluster;
  cluster.kill_nodes({3});
  cluster.run_for(1min);
  cluster.kill_nodes({1});
  cluster.start_nodes({3});
  const bool is_available = is_serving(cluster, 2);
  expect_known_bug(4209, [&] { EXPECT_TRUE(is_available); });
  cluster.call_admin(2, "node.attest_disk", {{"node_ids", {2}}});
  EXPECT_TRUE(is_serving(cluster, 2));
}

TEST(RebootAfterLongAbsence, AllowsARevertAndAReplacement) {
  FaultCluster cluster({.node_count = 4});
  cluster.kill_nodes({3});
  cluster.run_for(1min);
  cluster.poll_admin(1, "upgrade.revert", {{"format_version", 7}});
  cluster.start_nodes({3});
  cluster.wait_until_recovered();
  cluster.poll_admin(1, "upgrade.finalize", {});
  cluster.kill_nodes({3});
  cluster.run_for(1min);
  cluster.poll_admin(1, "partition.move",
                     {{"topic", "events"}, {"partition", 0}, {"nodes", {1, 2, 4}}});
  cluster.kill_nodes({1});
  EXPECT_TRUE(is_serving(cluster, 2));
}

// Nodes 1 and 2 have paired in image. Node 2 has ended its promise alone, and node 1 is stopped.
void expect_no_loss_after_restore(FaultCluster& cluster, const DiskImage& image) {
  cluster.append_value(2, "acknowledged");
  cluster.kill_nodes({3});
  boot_from_image(cluster, 2, image);
  cluster.start_nodes({1});
  EXPECT_FALSE(is_serving(cluster, 1));
  cluster.start_nodes({3});
  cluster.wait_until_recovered();
  EXPECT_EQ(cluster.read_values(1), Values{"acknowledged"});
}

// Bug 1215.
TEST(EndedPairing, CoversNoRestoredDiskWhenAFailedVolumeReturns) {
  FaultClusterOptions options;
  options.node_options.data_directories = {"/disk-1", "/disk-2", "/disk-3"};
  FaultCluster cluster(options);
  cluster.kill_nodes({3});
  cluster.run_for(1min);
  const DiskImage image = cluster.get_files(2).capture_image();
  std::vector<std::string> paths;
  for (const char* topic : {"events", "__control"})
    paths.push_back(cluster.find_replica(1, topic).at("data_directory"));
  environment::Machine& machine = cluster.get_node(1).machine;
  // The files do not change, as on a disk that hangs.
  machine.set_disk_hook([&](const environment::DiskOperation& operation) {
    const bool is_failing =
        operation.kind == environment::DiskOperationKind::kSyncData &&
        std::ranges::any_of(paths, [&](auto& path) { return operation.path.starts_with(path); });
    return is_failing ? environment::DiskFault::kError : environment::DiskFault::kNone;
  });
  cluster.run_for(30s);
  cluster.kill_nodes({1});
  machine.set_disk_hook(nullptr);
  cluster.start_nodes({3});
  expect_no_loss_after_restore(cluster, image);
}

// Bug 1216.
TEST(EndedPairing, CoversNoRestoredDiskAfterAnAttestation) {
  FaultCluster cluster;
  cluster.kill_nodes({3});
  cluster.run_for(1min);
  cluster.kill_nodes({1});
  cluster.run_for(1s);
  const DiskImage image = cluster.get_files(2).capture_image();
  cluster.start_nodes({3});
  cluster.run_for(2s);
  cluster.call_admin(2, "node.attest_disk", {{"node_ids", {2}}});
  expect_no_loss_after_restore(cluster, image);
}

// Bug 1216. The parameter is whether node 1 is paused, or else cut off.
class SilentPartner : public testing::TestWithParam<bool> {};

TEST_P(SilentPartner, CoversNoRestoredDiskAfterAnAttestation) {
  FaultCluster cluster;
  cluster.kill_nodes({3});
  cluster.run_for(3min);
  GetParam() ? cluster.set_paused({1}, true) : cluster.cut_links({1}, {2, 3});
  cluster.run_for(1s);
  const DiskImage image = cluster.get_files(2).capture_image();
  cluster.start_nodes({3});
  cluster.run_for(2s);
  attest_when_permitted(cluster, 2);
  cluster.append_value(2, "acknowledged");
  cluster.kill_nodes({3});
  boot_from_image(cluster, 2, image);
  GetParam() ? cluster.set_paused({1}, false) : cluster.heal_links();
  EXPECT_FALSE(is_serving(cluster, 1));
  cluster.start_nodes({3});
  cluster.wait_until_recovered();
  EXPECT_EQ(cluster.read_values(1), Values{"acknowledged"});
}

INSTANTIATE_TEST_SUITE_P(EndedPairing, SilentPartner, testing::Bool());

// Bug 1233. A proxy without its backend accepts each connection and closes it.
TEST(EndedPairing, WaitsForTheLeaseOfAPartnerWhoseAddressClosesConnections) {
  FaultCluster cluster;
  cluster.kill_nodes({3});
  cluster.run_for(1min);
  cluster.kill_nodes({1});
  auto& node = cluster.get_node(1);
  const auto listener = node.machine.start_process().get_loop().get_network().listen_on(
      node.options.peer_advertised_address, io::StreamKind::kPeer, [](auto /*socket*/) {});
  ASSERT_TRUE(listener);
  cluster.start_nodes({3});
  cluster.run_for(15s);
  EXPECT_THAT(cluster.call_admin(2, "node.attest_disk", {{"node_ids", {2}}}).dump(),
              testing::HasSubstr("node 1 is silent"));
}

// Bug 4243. Node 3 passes the statement on.
TEST(EndedPairing, NeedsNoLeaseToExpireBesideAPartnerThatIsStatedToBeStopped) {
  FaultCluster cluster;
  cluster.kill_nodes({3});
  cluster.run_for(1min);
  cluster.power_off_nodes({1});
  cluster.start_nodes({3});
  cluster.run_for(15s);
  const auto attest_node_2 = [&](int stopped_node) {
    return cluster.try_admin(3, "node.attest_disk",
                             {{"node_ids", {2}}, {"stopped_node_ids", {stopped_node}}});
  };
  EXPECT_FALSE(attest_node_2(2));
  EXPECT_THAT(attest_node_2(3).value().dump(), testing::HasSubstr("--stopped-node 1"));
  EXPECT_EQ(attest_node_2(1).value().at("failures"), Json::array());
  EXPECT_TRUE(is_serving(cluster, 2));
}

// Bug 4243.
TEST(CleanShutdown, OfAllMachinesNeedsNoLeaseToExpireIfTheAbsentOneIsStatedToBeStopped) {
  FaultCluster cluster;
  cluster.kill_nodes({1, 2, 3});
  for (const int node : {1, 2, 3}) ASSERT_TRUE(save_witness(cluster, node));
  cluster.power_off_nodes({1, 2, 3});
  cluster.start_nodes({1, 2});
  ASSERT_FALSE(is_serving(cluster, 1));
  EXPECT_THAT(cluster.call_admin(1, "node.attest_disk", {{"node_ids", {1, 2}}}).dump(),
              testing::HasSubstr("--stopped-node 3"));
  cluster.call_admin(1, "node.attest_disk", {{"node_ids", {1, 2}}, {"stopped_node_ids", {3}}});
  EXPECT_TRUE(is_serving(cluster, 1));
}

TEST(RebootAfterLongAbsence, SurvivesARestartOfThePartnersProcess) {
  FaultCluster cluster;
  cluster.kill_nodes({3});
  cluster.run_for(1min);
  cluster.power_off_nodes({2});
  cluster.kill_nodes({1});
  cluster.start_nodes({1, 2});
  const bool is_available = is_serving(cluster, 1);
  expect_known_bug(4243, [&] { EXPECT_TRUE(is_available); });
}

TEST(EndedPairing, NeedsNoLeaseToExpireBesideAPartnerThatHasLostItsCheckpoint) {
  FaultCluster cluster;
  cluster.kill_nodes({3});
  cluster.run_for(1min);
  cluster.power_off_nodes({1, 2});
  for (const std::string& path : cluster.get_files(1).list_files()) {
    if (path.find("checkpoint") != std::string::npos) cluster.get_files(1).remove_tree(path);
  }
  cluster.start_nodes({1, 2, 3});
  cluster.run_for(15s);
  const Json reply = cluster.call_admin(2, "node.attest_disk", {{"node_ids", {2}}});
  expect_known_bug(4260, [&] { EXPECT_EQ(reply.at("failures"), Json::array()); });
}

TEST(EndedPairing, NeedsNoLeaseToExpireBesideAWipedPartner) {
  FaultCluster cluster;
  cluster.kill_nodes({3});
  cluster.run_for(1min);
  cluster.power_off_nodes({1});
  cluster.get_node(1).wipe_disk();
  cluster.start_nodes({1, 3});
  cluster.run_for(15s);
  cluster.call_admin(2, "node.attest_disk", {{"node_ids", {2}}});
  EXPECT_TRUE(is_serving(cluster, 2));
}

// The replicas are idle, and no audit activates them.
TEST(RebootAfterLongAbsence, MayTakeEightMinutesAtAnyTime) {
  FaultClusterOptions options = kSeparateControlGroup;
  options.node_options.idle_audit_rate = 0;
  FaultCluster cluster(options);
  cluster.kill_nodes({6});
  for (const int node : {4, 5}) {
    cluster.run_for(4min);
    cluster.power_off_nodes({node});
    cluster.run_for(8min);
    cluster.start_nodes({node});
    ASSERT_TRUE(is_serving(cluster, node)) << node;
  }
}

// Bug 4211.
TEST(CleanShutdown, SurvivesAFailureDespiteAnotherShardCountAndAnyDowntime) {
  FaultCluster cluster(kSeparateControlGroup);
  shut_down_machine(cluster, 5);
  cluster.power_off_nodes({4});
  cluster.get_node(5).shard_count = 2;
  cluster.get_node(5).machine.shift_wall_clock(1h);
  cluster.start_nodes({5});
  EXPECT_TRUE(is_serving(cluster, 5));
}

TEST(CleanShutdown, SurvivesTheFailureOfEitherOtherMember) {
  // After the longer downtime, the other two have paired.
  for (const Duration downtime : {Duration(5s), Duration(2min)}) {
    for (const int failed_node : {4, 6}) {
      FaultCluster cluster(kSeparateControlGroup);
      shut_down_machine(cluster, 5);
      cluster.append_value(4, "value");
      cluster.run_for(downtime);
      cluster.power_off_nodes({failed_node});
      cluster.start_nodes({5});
      ASSERT_TRUE(is_serving(cluster, 5)) << failed_node;
      EXPECT_EQ(cluster.read_values(5), (Values{"value", "later"}));
    }
  }
}

TEST(CleanShutdown, OfAControlMemberSurvivesTheFailureOfTheOneThatIsNotItsArbiter) {
  for (const bool is_arbiter_failing : {false, true}) {
    FaultCluster cluster;
    const int primary = cluster.call_admin(1, "cluster.status").at("control_primary");
    const int rebooting_node = (primary % 3) + 1;
    shut_down_machine(cluster, rebooting_node);
    cluster.power_off_nodes({is_arbiter_failing ? primary : 6 - primary - rebooting_node});
    cluster.start_nodes({rebooting_node});
    EXPECT_EQ(is_serving(cluster, rebooting_node), !is_arbiter_failing);
  }
}

// Only nodes 5 and 6 have the record. Node 4 hears of no boot of node 5 but the last.
class SavedWitness : public testing::Test {
 protected:
  void lose_record_on_node_5(const DiskImage& image) {
    cluster.kill_nodes({4});
    cluster.start_nodes({5});
    cluster.append_value(6, "acknowledged");
    cluster.kill_nodes({6});
    boot_from_image(cluster, 5, image);
    cluster.start_nodes({4});
    EXPECT_FALSE(is_serving(cluster, 4));
    cluster.start_nodes({6});
    cluster.wait_until_recovered();
    EXPECT_EQ(cluster.read_values(4).at(0), "acknowledged");
  }

  FaultCluster cluster{kSeparateControlGroup};
};

TEST_F(SavedWitness, ProvesOnlyOneBoot) { lose_record_on_node_5(shut_down_machine(cluster, 5)); }

TEST_F(SavedWitness, LeavesNoProofInMemory) {
  cluster.stop_nodes({5});
  ASSERT_EQ(save_witness(cluster, 5).value(), 1);
  EXPECT_EQ(save_witness(cluster, 5).value(), 1);
  cluster.kill_nodes({4});
  cluster.cut_links({5}, {1, 2, 3});
  cluster.start_nodes({5});
  EXPECT_FALSE(is_serving(cluster, 6));
  cluster.heal_links();
  EXPECT_TRUE(is_serving(cluster, 6));
}

TEST_F(SavedWitness, IsVoidAfterAnyBoot) {
  shut_down_machine(cluster, 5);
  cluster.start_nodes({5});
  cluster.wait_until_recovered();
  cluster.power_off_nodes({4, 5});
  EXPECT_EQ(save_witness(cluster, 5).value(), 0);
  cluster.start_nodes({5});
  EXPECT_FALSE(is_serving(cluster, 6));
}

// Node 2 boots from its saved witness and is attested while node 1, its arbiter, is absent. It then
// acknowledges a record with node 3, and is restored to the saved witness.
class AttestedSavedWitness : public testing::Test {
 protected:
  void attest_and_restore_node_2() {
    cluster.start_nodes({2});
    ASSERT_FALSE(is_serving(cluster, 2));
    attest_when_permitted(cluster, 2);
    cluster.append_value(2, "acknowledged");
    cluster.kill_nodes({3});
    boot_from_image(cluster, 2, image);
  }

  FaultCluster cluster;
  const DiskImage image = shut_down_machine(cluster, 2);
};

// Bug 1913.
TEST_F(AttestedSavedWitness, IsNoProofForAnArbiterThatHasRestarted) {
  cluster.kill_nodes({1});
  attest_and_restore_node_2();
  cluster.start_nodes({1});
  EXPECT_FALSE(is_serving(cluster, 1));
  cluster.start_nodes({3});
  cluster.wait_until_recovered();
  EXPECT_EQ(cluster.read_values(1).at(0), "acknowledged");
}

TEST_F(AttestedSavedWitness, IsNoProofForAnArbiterThatWasCutOff) {
  cluster.cut_links({1}, {2, 3});
  attest_and_restore_node_2();
  cluster.heal_links();
  EXPECT_FALSE(is_serving(cluster, 1));
  cluster.start_nodes({3});
  cluster.wait_until_recovered();
  EXPECT_EQ(cluster.read_values(1).at(0), "acknowledged");
}

// The attested boot of node 5 never registers, so the control group accepts a second one.
TEST_F(SavedWitness, OfAPartitionIsNoProofAfterAnAttestedBootWithoutAControlQuorum) {
  const DiskImage image = shut_down_machine(cluster, 5);
  cluster.cut_links({5, 6}, {1, 2, 3, 4});
  cluster.start_nodes({5});
  ASSERT_FALSE(is_serving(cluster, 5));
  attest_when_permitted(cluster, 5);
  cluster.append_value(5, "acknowledged");
  cluster.kill_nodes({6});
  boot_from_image(cluster, 5, image);
  cluster.heal_links();
  const bool is_offset_reused = is_serving(cluster, 4);
  expect_known_bug(1913, [&] { EXPECT_FALSE(is_offset_reused); });
}

TEST(PowerLossWithDeadMachine, StatusNamesEveryNodeToAttest) {
  for (const FaultClusterOptions& options : {FaultClusterOptions{}, kSeparateControlGroup}) {
    FaultCluster cluster(options);
    const NodeIds survivors(options.members.begin(), options.members.begin() + 2);
    cluster.power_off_nodes(options.members);
    cluster.start_nodes(survivors);
    ASSERT_FALSE(is_serving(cluster, survivors[0]));
    const Json nodes = cluster.call_admin(survivors[0], "cluster.status").at("nodes_to_attest");
    EXPECT_EQ(nodes, Json(survivors));
    cluster.call_admin(survivors[0], "node.attest_disk", {{"node_ids", nodes}});
    EXPECT_TRUE(is_serving(cluster, survivors[0]));
  }
}

}  // namespace
}  // namespace vrlog::control
