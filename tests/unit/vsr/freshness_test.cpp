// When a replica is fresh, and what a group does while too few of its members are.
#include "group_fixture.h"

namespace vrlog::vsr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class FreshnessProof : public GroupFixture {
 protected:
  SimulatedGroup& start_strict_group(GroupOptions options = {}) {
    options.replica.cold_start_quorum = ColdStartQuorum::kStrict;
    return start_group(options);
  }

  // Reboots node 3, whose write of the installed log then takes 100 ms more.
  void join_with_stalled_disk(SimulatedGroup& group) {
    group.get_node(kNode3).crash_process();
    group.get_node(kNode3).stall_disk(200ms);
    start_nodes({kNode3});
    group.run_for(100ms);
    EXPECT_EQ(group.get_replica(kNode3).get_role(), Role::kBackup);
  }
};

TEST_F(FreshnessProof, ProcessesRestartWithoutAWaitBesideADeadOrWipedMember) {
  for (const bool is_wiped : {false, true}) {
    SimulatedGroup& group = start_strict_group();
    for (const NodeId id : group.target_nodes) group.kill_process(id);
    if (is_wiped) {
      group.get_node(kNode3).get_disk().reset();
      start_nodes({kNode3});
    }
    start_nodes({kNode1, kNode2});
    EXPECT_TRUE(group.commit_command(10ms)) << group.describe_replicas();
  }
}

TEST_F(FreshnessProof, RestartedMemberOfTheFirstViewDoesNotWaitForAFounder) {
  SimulatedGroup& group = start_strict_group();
  crash_all_nodes();
  start_nodes({kNode2, kNode3});
  for (const NodeId id : {kNode2, kNode3}) group.get_node(id).attest_disk();
  EXPECT_TRUE(group.commit_command(group.options.replica.failure_timeout + 200ms));
}

TEST_F(FreshnessProof, RebootedMajorityWaitsUntilBothDisksAreAttested) {
  SimulatedGroup& group = start_strict_group();
  crash_all_nodes();
  start_nodes({kNode2, kNode3});
  EXPECT_FALSE(group.commit_command(20s));
  EXPECT_THAT(group.get_replica(kNode2).get_status().unproven_nodes, ElementsAre(kNode2, kNode3));
  group.get_node(kNode2).attest_disk();
  EXPECT_FALSE(group.commit_command(20s));
  for (const NodeId id : {kNode2, kNode3}) {
    const ReplicaStatus status = group.get_replica(id).get_status();
    EXPECT_THAT(status.awaited_nodes, ElementsAre(kNode1));
    EXPECT_THAT(status.unproven_nodes, ElementsAre(kNode3));
    EXPECT_THAT(status.wait_reason, HasSubstr("attest-disk"));
    EXPECT_EQ(status.awaits_freshness, id == kNode3);
  }
  group.get_node(kNode3).attest_disk();
  EXPECT_TRUE(group.commit_command(10ms));
}

TEST_F(FreshnessProof, OnePeerThatStayedUpProvesNothing) {
  SimulatedGroup& group = start_strict_group();
  group.get_node(kNode3).crash_process();
  group.get_node(kNode2).crash_process();
  start_nodes({kNode2});
  EXPECT_FALSE(group.commit_command(20s));
  EXPECT_THAT(group.get_replica(kNode1).get_status().unproven_nodes, ElementsAre(kNode2));
  group.kill_process(kNode2);
  start_nodes({kNode2});
  EXPECT_FALSE(group.commit_command(20s));
  start_nodes({kNode3});
  EXPECT_TRUE(group.commit_command(10ms));
}

TEST_F(FreshnessProof, AttestationDoesNotOverrideADetectedRestore) {
  SimulatedGroup& group = start_strict_group();
  for (const NodeId id : {kNode1, kNode2}) group.kill_process(id);
  get_disk(kNode2).state.damage.is_restored = true;
  start_nodes({kNode2});
  group.get_node(kNode2).attest_disk();
  EXPECT_FALSE(group.commit_command(20s));
  EXPECT_FALSE(group.get_replica(kNode2).is_fresh());
}

TEST_F(FreshnessProof, ProofCountsOnlyOnceTheLogIsDurable) {
  SimulatedGroup& group = start_strict_group();
  join_with_stalled_disk(group);
  EXPECT_FALSE(group.get_replica(kNode3).is_fresh());
  group.run_for(110ms);
  EXPECT_TRUE(group.get_replica(kNode3).is_fresh());
  group.kill_process(kNode1);
  EXPECT_TRUE(group.commit_command(10ms));
}

TEST_F(FreshnessProof, ProofSurvivesTheWipeOfAMemberThatReported) {
  SimulatedGroup& group = start_strict_group();
  join_with_stalled_disk(group);
  group.kill_process(kNode2);
  group.get_node(kNode2).get_disk().reset();
  start_nodes({kNode2});
  expect_convergence();
}

TEST_F(FreshnessProof, FourOfFiveServeAfterAPowerLossThatToreAWrite) {
  SimulatedGroup& group = start_strict_group({.member_count = 5});
  crash_all_nodes();
  get_disk(kNode4).damage_tail(0);
  start_nodes({kNode1, kNode2, kNode3});
  EXPECT_FALSE(group.commit_command(20s));
  start_nodes({kNode4});
  EXPECT_TRUE(group.commit_command(10ms)) << group.describe_replicas();
}

// Bug 4772. Node 4 has the reports that confirm the view, but no proof until it has caught up.
TEST_F(FreshnessProof, PrimaryKeepsItsViewWhenAFailureEndsEveryVotingQuorum) {
  SimulatedGroup& group = start_strict_group({.member_count = 5});
  group.kill_process(kNode5);
  group.get_node(kNode4).crash_process();
  commit_commands(3);
  const View expected_view = get_view(kNode1);
  group.blocked_frame_types.insert(Entries::kFrameType);
  start_nodes({kNode4});
  group.run_for(100ms);
  ASSERT_FALSE(group.get_replica(kNode4).is_fresh());
  group.kill_process(kNode2);
  group.run_for(2s);
  group.blocked_frame_types.clear();
  EXPECT_TRUE(group.commit_command(5s)) << group.describe_replicas();
  EXPECT_EQ(get_view(kNode1), expected_view);
}

TEST_F(FreshnessProof, OldAndLaggingLogsDoNotOutvoteAnUndecidableTail) {
  SimulatedGroup& group = start_strict_group();
  const DiskImage backup = get_disk(kNode2);
  group.kill_process(kNode3);
  commit_commands(5);
  crash_all_nodes();
  get_disk(kNode1).damage_tail(0);
  get_disk(kNode2) = backup;
  start_nodes({kNode1, kNode2, kNode3});
  EXPECT_TRUE(group.commit_command(10ms));
  expect_convergence();
}

TEST_F(FreshnessProof, RebootedLearnerReplacesADeadMember) {
  SimulatedGroup& group = start_strict_group({.spare_count = 1});
  group.kill_process(kNode3);
  group.target_nodes = {kNode1, kNode2, kNode4};
  SimulatedNode& learner = group.get_node(kNode4);
  ASSERT_TRUE(group.run_until([&] { return learner.get_replica() != nullptr; }, 1s));
  learner.crash_process();
  learner.start_process();
  EXPECT_FALSE(learner.get_replica()->is_fresh());
  ASSERT_TRUE(
      group.run_until([&] { return learner.get_replica()->get_role() == Role::kBackup; }, 1s));
  group.kill_process(kNode1);
  EXPECT_TRUE(group.commit_command(10ms));
}

}  // namespace
}  // namespace vrlog::vsr
