// Two of three members pair while the third is absent.
#include "../../scenarios/known_bug.h"
#include "group_fixture.h"

namespace vrlog::vsr {
namespace {

using enum format::PairingPhase;
using testing::ElementsAre;
using testing::HasSubstr;

class Pairing : public GroupFixture {
 protected:
  Pairing() {
    EXPECT_TRUE(propose_format(kNode1, kPairingVersion));
    expect_convergence();
  }

  bool propose_format(NodeId id, FormatVersion version) {
    bool is_proposed = false;
    group.get_node(id).call_replica([&](Replica& replica, MonotonicTime now) {
      is_proposed = replica.propose_format(version, now).has_value();
    });
    group.run_for(100ms);
    return is_proposed;
  }

  format::PairingPhase get_phase(NodeId id) { return get_disk(id).state.pairing.phase; }

  // Node 3 keeps its witness and its registration.
  void pair_without_node_3() {
    group.kill_process(kNode3);
    group.run_for(1min);
    for (const NodeId id : {kNode1, kNode2}) ASSERT_EQ(get_phase(id), kPaired);
  }

  void reboot_node(NodeId id, const std::optional<DiskImage>& image = std::nullopt) {
    group.get_node(id).crash_process();
    if (image) {
      get_disk(id) = *image;
      group.checker.forget_acted_view(image->state.identity);
    }
    start_nodes({id});
  }

  SimulatedGroup& group = start_group({.replica = {.readable_versions = {.max = kPairingVersion}}});
};

TEST_F(Pairing, EitherMemberRebootsRepeatedly) {
  pair_without_node_3();
  for (const NodeId id : {kNode2, kNode1, kNode1, kNode2}) {
    reboot_node(id);
    ASSERT_TRUE(group.commit_command(5s)) << group.describe_replicas();
    group.run_for(1s);
    EXPECT_TRUE(group.get_replica(id).is_fresh());
  }
  start_nodes({kNode3});
  expect_convergence();
  for (const NodeId id : group.target_nodes) EXPECT_EQ(get_phase(id), kUnpaired);
}

TEST_F(Pairing, ShortAbsenceCausesNoWrite) {
  const auto write_count = group.get_replica(kNode1).get_statistics().state_write_count;
  group.run_for(2min);
  group.kill_process(kNode3);
  group.run_for(50s);
  EXPECT_EQ(group.get_replica(kNode1).get_statistics().state_write_count, write_count);
}

TEST_F(Pairing, RebootOfBothWaits) {
  pair_without_node_3();
  crash_all_nodes();
  start_nodes({kNode1, kNode2});
  EXPECT_FALSE(group.commit_command(20s));
  EXPECT_THAT(group.get_replica(kNode1).get_status().wait_reason, HasSubstr("attest-disk 1 2`"));
}

TEST_F(Pairing, OldDiskFromDuringThePairingLosesNothing) {
  pair_without_node_3();
  const DiskImage image = get_disk(kNode1);
  commit_commands(3);
  reboot_node(kNode1, image);
  commit_commands(3);
  start_nodes({kNode3});
  expect_convergence();
}

TEST_F(Pairing, OldDiskFromBeforeThePairingEndsItAndWaits) {
  const DiskImage image = get_disk(kNode2);
  pair_without_node_3();
  reboot_node(kNode2, image);
  EXPECT_FALSE(group.commit_command(20s));
  EXPECT_EQ(get_phase(kNode1), kUnpaired);
  start_nodes({kNode3});
  expect_convergence();
}

TEST_F(Pairing, PromiseOutlastsARestartAndNeedsAnAttestationWithoutThePartner) {
  pair_without_node_3();
  for (const NodeId id : {kNode1, kNode2}) group.kill_process(id);
  start_nodes({kNode2, kNode3});
  EXPECT_FALSE(group.commit_command(20s));
  const ReplicaStatus status = group.get_replica(kNode2).get_status();
  EXPECT_THAT(status.awaited_nodes, ElementsAre(kNode1));
  EXPECT_THAT(status.wait_reason, HasSubstr("attest-disk 2`"));
  group.get_node(kNode2).attest_disk();
  EXPECT_TRUE(group.commit_command(5s));
}

// Bug 1216. Node 1 never learns that node 2 has committed with node 3.
TEST_F(Pairing, RestartedMemberDoesNotCoverAnAttestedAndRestoredPartner) {
  pair_without_node_3();
  const DiskImage image = get_disk(kNode2);
  group.kill_process(kNode1);
  start_nodes({kNode3});
  group.run_for(1s);
  group.get_node(kNode2).attest_disk();
  commit_commands(3);
  group.kill_process(kNode3);
  reboot_node(kNode2, image);
  start_nodes({kNode1});
  EXPECT_FALSE(group.commit_command(20s));
  start_nodes({kNode3});
  expect_convergence();
}

TEST_F(Pairing, RestartedMemberCoversAPartnerThatItHasHeard) {
  pair_without_node_3();
  group.kill_process(kNode1);
  start_nodes({kNode1});
  group.run_for(1s);
  reboot_node(kNode2);
  EXPECT_TRUE(group.commit_command(5s)) << group.describe_replicas();
}

TEST_F(Pairing, WipedPartnerReleasesThePromise) {
  pair_without_node_3();
  group.kill_process(kNode1);
  group.get_node(kNode1).get_disk().reset();
  start_nodes({kNode1, kNode3});
  EXPECT_TRUE(group.commit_command(5s)) << group.describe_replicas();
}

// Node 1 never learns that node 2 has committed with node 3.
TEST_F(Pairing, RegistrationOfTheThirdMemberEndsThePromiseAndTheCover) {
  pair_without_node_3();
  const DiskImage image = get_disk(kNode2);
  group.isolate_node(kNode1);
  group.get_node(kNode1).pause_process(10s);
  ++group.registration_versions[kNode3];
  start_nodes({kNode3});
  group.run_for(2s);
  commit_commands(3);
  group.kill_process(kNode3);
  reboot_node(kNode2, image);
  group.has_outdated_metadata = true;
  group.blocked_links.clear();
  EXPECT_FALSE(group.commit_command(30s));
  group.has_outdated_metadata = false;
  EXPECT_FALSE(group.commit_command(20s));
  start_nodes({kNode3});
  expect_convergence();
}

// Bug 4773. After a power loss, each member needs the reports of both others.
TEST_F(Pairing, EndsIfOnePartnerBootsWithMetadataFromBeforeTheFinalize) {
  for (const NodeId id : {kNode1, kNode2}) {
    pair_without_node_3();
    crash_all_nodes();
    group.get_node(id).has_missed_finalize = true;
    start_nodes({kNode1, kNode2});
    group.run_for(1s);
    start_nodes({kNode3});
    ASSERT_TRUE(group.commit_command(20s)) << group.describe_replicas();
    group.get_node(id).has_missed_finalize = false;
    expect_convergence();
  }
}

TEST_F(Pairing, EndsIfBothPartnersBootWithMetadataFromBeforeTheFinalize) {
  pair_without_node_3();
  crash_all_nodes();
  for (const NodeId id : {kNode1, kNode2}) {
    group.get_node(id).has_missed_finalize = true;
    group.isolate_node(id);
  }
  start_nodes({kNode1, kNode2, kNode3});
  group.run_for(1s);
  group.blocked_links.clear();
  const bool has_committed = group.commit_command(20s);
  expect_known_bug(4773, [&] { EXPECT_TRUE(has_committed) << group.describe_replicas(); });
  for (const NodeId id : {kNode1, kNode2}) group.get_node(id).attest_disk();
  EXPECT_TRUE(group.commit_command(5s)) << group.describe_replicas();
}

TEST_F(Pairing, EndsBeforeARevert) {
  pair_without_node_3();
  EXPECT_FALSE(propose_format(kNode1, kPairingVersion - 1));
  group.target_version = kPairingVersion - 1;
  group.run_for(5s);
  EXPECT_TRUE(propose_format(kNode1, kPairingVersion - 1));
  group.run_for(2min);
  for (const NodeId id : {kNode1, kNode2}) EXPECT_EQ(get_disk(id).state.pairing, format::Pairing{});
}

}  // namespace
}  // namespace vrlog::vsr
