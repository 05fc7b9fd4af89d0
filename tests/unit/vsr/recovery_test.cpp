#include "group_fixture.h"

namespace vrlog::vsr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Recovery : public GroupFixture {
 protected:
  SimulatedGroup& start_majority_group() {
    return start_group({.replica = {.cold_start_quorum = ColdStartQuorum::kMajority}});
  }

  // Commits entries that only nodes 1 and 2 hold, and crashes every node. Returns the disk of node
  // 2 from before those entries.
  DiskImage commit_without_node3(SimulatedGroup& group) {
    DiskImage backup = get_disk(kNode2);
    group.kill_process(kNode3);
    commit_commands(5);
    crash_all_nodes();
    return backup;
  }

  // Damages an uncommitted entry that only node 1 has.
  void reboot_with_unique_entry_damaged(SimulatedGroup& group) {
    group.isolate_node(kNode1);
    const format::EntryId id = group.propose_command(kNode1).value();
    group.run_for(1ms);
    crash_all_nodes();
    group.blocked_links.clear();
    get_disk(kNode1).damage_entries([&](const format::Entry& entry) { return entry.op == id.op; });
    start_nodes({kNode1, kNode2, kNode3});
  }

  void expect_wait_for_node1(SimulatedGroup& group) {
    start_nodes({kNode2, kNode3});
    EXPECT_FALSE(group.commit_command(20s));
    EXPECT_THAT(group.get_replica(kNode3).get_status().awaited_nodes, ElementsAre(kNode1));
    start_nodes({kNode1});
    EXPECT_TRUE(group.commit_command(100ms)) << group.describe_replicas();
    expect_convergence();
  }
};

TEST_F(Recovery, BareMajorityStartsAfterTheBootWait) {
  SimulatedGroup& group = start_majority_group();
  commit_without_node3(group);
  start_nodes({kNode2, kNode3});
  EXPECT_FALSE(group.commit_command(group.options.replica.boot_wait - 1ms));
  EXPECT_TRUE(group.commit_command(100ms));
}

TEST_F(Recovery, UnknownHeadCountsTowardNoMajority) {
  SimulatedGroup& group = start_majority_group();
  commit_without_node3(group);
  get_disk(kNode2).damage_tail(5);
  expect_wait_for_node1(group);
}

TEST_F(Recovery, HoleNeverCountsAsAnAbsentEntry) {
  SimulatedGroup& group = start_majority_group();
  commit_without_node3(group);
  get_disk(kNode2).damage_entries([](const format::Entry& entry) { return entry.op > Op{4}; });
  expect_wait_for_node1(group);
}

TEST_F(Recovery, RestoredDiskCountsTowardNoMajority) {
  SimulatedGroup& group = start_majority_group();
  get_disk(kNode2) = commit_without_node3(group);
  get_disk(kNode2).state.damage.is_restored = true;
  expect_wait_for_node1(group);
}

TEST_F(Recovery, StrictQuorumSurvivesAnUndetectedRollback) {
  SimulatedGroup& group = start_group({.replica = {.cold_start_quorum = ColdStartQuorum::kStrict}});
  get_disk(kNode2) = commit_without_node3(group);
  expect_wait_for_node1(group);
}

// This is the documented limit of ColdStartQuorum::kMajority. It also shows that the checker works.
TEST_F(Recovery, BareMajorityLosesEntriesToAnUndetectedRollback) {
  SimulatedGroup& group = start_majority_group();
  get_disk(kNode2) = commit_without_node3(group);
  start_nodes({kNode2, kNode3});
  EXPECT_THAT([&] { group.commit_command(5s); },
              testing::ThrowsMessage<std::logic_error>(HasSubstr("two entries are committed")));
}

TEST_F(Recovery, UndecidableTailsOnEveryMemberDoNotDeadlock) {
  SimulatedGroup& group = start_group();
  commit_without_node3(group);
  for (const NodeId id : group.target_nodes) get_disk(id).damage_tail(id == kNode1 ? 2 : 0);
  start_nodes({kNode1, kNode2, kNode3});
  EXPECT_EQ(group.get_replica(kNode2).get_role(), Role::kRecovering);
  EXPECT_TRUE(group.commit_command(10ms));
  expect_convergence();
}

TEST_F(Recovery, MinorityThatLostCompletedWritesNeedsNoOperator) {
  SimulatedGroup& group = start_group({.replica = {.cold_start_quorum = ColdStartQuorum::kStrict}});
  commit_without_node3(group);
  get_disk(kNode1).lose_completed_writes(5);
  start_nodes({kNode1, kNode2, kNode3});
  EXPECT_TRUE(group.commit_command(100ms));
  expect_convergence();
}

TEST_F(Recovery, MajorityThatLostCompletedWritesOrWasRestoredWaits) {
  for (const bool is_restored : {false, true}) {
    SimulatedGroup& group = start_group();
    DiskImage backup = commit_without_node3(group);
    backup.state.damage.is_restored = true;
    for (const NodeId id : {kNode1, kNode2}) get_disk(id).lose_completed_writes(5);
    if (is_restored) get_disk(kNode2) = backup;
    for (int boot_count = 0; boot_count < 2; ++boot_count) {
      start_nodes({kNode1, kNode2, kNode3});
      EXPECT_FALSE(group.commit_command(20s));
      EXPECT_THAT(group.get_replica(kNode1).get_status().wait_reason, HasSubstr("lost writes"));
      crash_all_nodes();
    }
  }
}

TEST_F(Recovery, MajorityThatLostCompletedWritesServesOnceTheLossIsConfirmed) {
  SimulatedGroup& group = start_group();
  crash_all_nodes();
  for (const NodeId id : {kNode1, kNode2}) get_disk(id).lose_completed_writes(0);
  start_nodes({kNode1, kNode2, kNode3});
  EXPECT_FALSE(group.commit_command(20s));
  for (const NodeId id : {kNode1, kNode2})
    group.get_node(id).call_replica(std::mem_fn(&Replica::confirm_loss));
  EXPECT_TRUE(group.commit_command(10ms));
}

TEST_F(Recovery, ConfirmedLossEndsTheLogAtAHoleOnlyIfEveryMemberLacksTheEntry) {
  for (const std::uint32_t member_count : {3U, 5U}) {
    SimulatedGroup& group = start_group({.member_count = member_count});
    const NodeId last_id{member_count};
    group.kill_process(last_id);
    // No acknowledgement arrives, so the checker allows the loss.
    for (const NodeId id : group.target_nodes) group.blocked_links.insert({id, kNode1});
    const Op op = group.propose_command(kNode1).value().op;
    group.run_for(1ms);
    crash_all_nodes();
    group.blocked_links.clear();
    const std::span damaged_ids = std::span(group.target_nodes).first(member_count - 1);
    for (const NodeId id : damaged_ids) {
      get_disk(id).damage_entries([&](const format::Entry& entry) { return entry.op == op; });
      group.get_node(id).start_process();
    }
    EXPECT_FALSE(group.commit_command(5s));
    EXPECT_FALSE(group.get_replica(kNode1).needs_loss_confirmation());
    start_nodes({last_id});
    for (const NodeId id : damaged_ids) {
      EXPECT_FALSE(group.commit_command(5s));
      EXPECT_TRUE(group.get_replica(id).needs_loss_confirmation());
      group.get_node(id).call_replica(std::mem_fn(&Replica::confirm_loss));
    }
    EXPECT_TRUE(group.commit_command(1s)) << group.describe_replicas();
    expect_convergence();
  }
}

TEST_F(Recovery, CombinesLogsWithHolesInDifferentRanges) {
  SimulatedGroup& group = start_majority_group();
  commit_without_node3(group);
  for (const NodeId id : {kNode1, kNode2}) {
    get_disk(id).damage_entries(
        [&](const format::Entry& entry) { return entry.op.value % 2 == id.value % 2; });
  }
  start_nodes({kNode1, kNode2});
  EXPECT_TRUE(group.commit_command(3s));
}

TEST_F(Recovery, IntactMajorityIgnoresAHoleThatNoPeerCanFill) {
  SimulatedGroup& group = start_majority_group();
  reboot_with_unique_entry_damaged(group);
  EXPECT_TRUE(group.commit_command(10ms));
  expect_convergence();
}

TEST_F(Recovery, RebootedMajorityIgnoresAHoleOnlyAfterAttestation) {
  SimulatedGroup& group = start_group({.replica = {.cold_start_quorum = ColdStartQuorum::kStrict}});
  reboot_with_unique_entry_damaged(group);
  EXPECT_FALSE(group.commit_command(20s));
  for (const NodeId id : {kNode2, kNode3}) {
    EXPECT_TRUE(group.get_replica(id).get_status().awaits_freshness);
    EXPECT_THAT(group.get_replica(id).get_status().wait_reason, HasSubstr("attest-disk"));
    group.get_node(id).attest_disk();
  }
  EXPECT_TRUE(group.commit_command(10ms));
}

TEST_F(Recovery, WipedOrRestoredMemberReturnsAsANewIncarnation) {
  for (const bool is_wiped : {false, true}) {
    SimulatedGroup& group = start_group();
    const format::Member previous = get_disk(kNode3).state.identity;
    group.kill_process(kNode3);
    get_disk(kNode3).state.damage.is_restored = true;
    if (is_wiped) group.get_node(kNode3).get_disk().reset();
    start_nodes({kNode3});
    expect_convergence();
    EXPECT_FALSE(group.reported_membership.contains(previous));
  }
}

TEST_F(Recovery, RestoredMajorityWaitsUntilTheLossIsConfirmed) {
  SimulatedGroup& group = start_group();
  crash_all_nodes();
  for (const NodeId id : {kNode1, kNode2}) get_disk(id).state.damage.is_restored = true;
  start_nodes({kNode1, kNode2, kNode3});
  EXPECT_FALSE(group.commit_command(20s));
  for (const NodeId id : {kNode1, kNode2}) {
    EXPECT_THAT(group.get_replica(id).get_status().wait_reason, HasSubstr("confirm-restore"));
    group.get_node(id).call_replica(std::mem_fn(&Replica::confirm_loss));
  }
  EXPECT_TRUE(group.commit_command(10ms));
}

TEST_F(Recovery, RestoredPrimaryDoesNotResumeLeading) {
  SimulatedGroup& group = start_group();
  const format::Member previous = get_disk(kNode1).state.identity;
  group.get_node(kNode3).pause_process(10ms);
  group.kill_process(kNode1);
  get_disk(kNode1).state.damage.is_restored = true;
  start_nodes({kNode1});
  EXPECT_EQ(group.get_replica(kNode1).get_role(), Role::kRecovering);
  EXPECT_FALSE(group.commit_command(9ms));
  expect_convergence();
  EXPECT_TRUE(group.reported_membership.contains(previous));
}

TEST_F(Recovery, LogBeyondTheOffsetLimitProvesTheRecordStale) {
  SimulatedGroup& group = start_group({.replica = {.offset_block_size = 10}});
  const format::DurableState old_state = get_disk(kNode2).state;
  commit_commands(50);
  crash_all_nodes();
  get_disk(kNode2).state = old_state;
  start_nodes({kNode2});
  EXPECT_THAT(group.get_replica(kNode2).get_status().wait_reason, HasSubstr("old copy"));
}

TEST_F(Recovery, ReplicaWithAnotherCommittedLogStops) {
  SimulatedGroup& group = start_group();
  group.get_node(kNode3).write_checkpoint();
  group.run_for(5ms);
  group.kill_process(kNode3);
  commit_commands(3);
  format::DurableState& state = get_disk(kNode3).state;
  state.log_head.checksum = ++state.checkpoint.entry.checksum;
  group.checker.expect_fork(kNode3, group.checker.get_commit());
  start_nodes({kNode3});
  group.run_for(1s);
  EXPECT_THAT(group.get_replica(kNode3).get_status().wait_reason, HasSubstr("differs"));
  EXPECT_TRUE(group.commit_command(1ms));
}

}  // namespace
}  // namespace vrlog::vsr
