#include "group_fixture.h"

namespace vrlog::vsr {
namespace {

using ViewChange = GroupFixture;

TEST_F(ViewChange, HandoverStallsForFewerThanThreeStateWrites) {
  SimulatedGroup& group = start_group();
  generate_load(20us);
  group.run_for(5ms);
  group.get_node(kNode1).call_replica([](Replica& replica, MonotonicTime now) {
    EXPECT_TRUE(replica.start_handover(kNode3, now));
  });
  group.run_for(10ms);
  EXPECT_EQ(group.find_leader(), kNode3);
  EXPECT_LT(longest_stall, 3 * kStateWriteTime);
  EXPECT_EQ(group.get_replica(kNode1).get_statistics().truncated_entry_count, 0);
}

TEST_F(ViewChange, RefusesHandoverToAnUnwillingOrFailedMember) {
  SimulatedGroup& group = start_group();
  set_willing_to_lead(kNode2, false);
  group.kill_process(kNode3);
  group.run_for(1ms);
  for (const NodeId id : {kNode1, kNode2, kNode3, kNode4}) {
    EXPECT_FALSE(group.get_replica(kNode1).start_handover(id, group.get_time()));
  }
}

TEST_F(ViewChange, UnwillingPrimaryHandsOverOnlyToAWillingMember) {
  SimulatedGroup& group = start_group();
  for (const NodeId id : {kNode3, kNode2, kNode1}) {
    set_willing_to_lead(id, false);
    group.run_for(1s);
  }
  EXPECT_EQ(get_view(kNode1), View{0});
  set_willing_to_lead(kNode3, true);
  group.run_for(5ms);
  EXPECT_EQ(group.find_leader(), kNode3);
}

TEST_F(ViewChange, ResetSkipsFailedAndUnwillingCandidatesWithoutATimeout) {
  SimulatedGroup& group = start_group({.member_count = 5});
  set_willing_to_lead(kNode3, false);
  group.kill_process(kNode2);
  group.kill_process(kNode1);
  ASSERT_TRUE(group.commit_command(4ms));
  EXPECT_EQ(group.find_leader(), kNode4);
  EXPECT_EQ(group.get_replica(kNode4).get_statistics().view_change_count, 1);
}

TEST_F(ViewChange, ReplacesAPausedStalledOrOneWayPartitionedPrimaryAfterOneTimeout) {
  const std::function<void(SimulatedGroup&)> faults[] = {
      [](SimulatedGroup& group) { group.get_node(kNode1).pause_process(5s); },
      [](SimulatedGroup& group) { group.get_node(kNode1).stall_disk(5s); },
      [](SimulatedGroup& group) { group.blocked_links = {{kNode1, kNode2}, {kNode1, kNode3}}; },
      [](SimulatedGroup& group) { group.blocked_links = {{kNode2, kNode1}, {kNode3, kNode1}}; }};
  for (const auto& inject_fault : faults) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
      SimulatedGroup& group = start_group({.seed = seed});
      generate_load(5ms);
      inject_fault(group);
      EXPECT_TRUE(group.run_until([&] { return group.find_leader() == kNode2; }, 570ms));
    }
  }
}

TEST_F(ViewChange, QuiescentGroupKeepsItsViewAndStillFailsOverAfterOneTimeout) {
  SimulatedGroup& group = start_group();
  group.run_for(60s);
  for (const NodeId id : group.target_nodes) EXPECT_TRUE(group.get_replica(id).is_quiescent());
  EXPECT_EQ(get_view(kNode1), View{0});
  group.get_node(kNode1).pause_process(5s);
  EXPECT_TRUE(group.run_until([&] { return group.find_leader() == kNode2; }, 570ms));
  group.run_for(1s);
  EXPECT_TRUE(group.get_replica(kNode2).is_quiescent());
}

TEST_F(ViewChange, SilenceOfReplicasOnLiveNodesCausesNone) {
  SimulatedGroup& group = start_group();
  group.blocked_frame_types = {Heartbeat::kFrameType, Prepare::kFrameType};
  generate_load(5ms);
  group.run_for(5s);
  group.blocked_frame_types.clear();
  EXPECT_TRUE(group.commit_command(200ms));
  EXPECT_EQ(get_view(kNode1), View{0});
}

TEST_F(ViewChange, ASlowCheckpointCausesNone) {
  SimulatedGroup& group = start_group();
  group.get_node(kNode1).stall_disk(3s);
  group.get_node(kNode1).write_checkpoint();
  group.run_for(5s);
  EXPECT_EQ(get_view(kNode2), View{0});
}

TEST_F(ViewChange, OnePartlyPartitionedBackupDisruptsNothing) {
  SimulatedGroup& group = start_group();
  generate_load(5ms);
  group.blocked_links = {{kNode1, kNode3}, {kNode2, kNode3}};
  group.run_for(5s);
  group.blocked_links = {{kNode1, kNode3}, {kNode3, kNode1}};
  group.run_for(5s);
  EXPECT_EQ(get_view(kNode1), View{0});
  EXPECT_EQ(longest_stall, 0ms);
  // Node 3 follows the committed log through node 2.
  EXPECT_LT(group.checker.get_commit() - group.get_replica(kNode3).get_applied_id().op, 50);
}

TEST_F(ViewChange, AStallOfEveryDiskOrProcessCausesNone) {
  SimulatedGroup& group = start_group();
  generate_load(5ms);
  for (SimulatedNode& node : group.nodes) node.stall_disk(2s - (node.get_id().value * 60ms));
  group.run_for(3s);
  for (SimulatedNode& node : group.nodes) node.pause_process(2s - (node.get_id().value * 60ms));
  group.run_for(3s);
  EXPECT_TRUE(group.commit_command(1ms));
  EXPECT_EQ(get_view(kNode1), View{0});
}

TEST_F(ViewChange, ElectsTheOnlyMemberThatReachesAMajority) {
  SimulatedGroup& group = start_group({.member_count = 5});
  for (const NodeId id : group.target_nodes) group.isolate_node(id);
  std::erase_if(group.blocked_links,
                [](const auto& link) { return link.first == kNode4 || link.second == kNode4; });
  ASSERT_TRUE(group.run_until([&] { return group.find_leader() == kNode4; }, 750ms));
  const View view = get_view(kNode4);
  group.run_for(10s);
  EXPECT_EQ(get_view(kNode4), view);
}

TEST_F(ViewChange, CompletesWhenEachWriteExceedsTheFailureTimeout) {
  SimulatedGroup& group = start_group();
  group.options.min_write_time = group.options.max_write_time = 600ms;
  group.kill_process(kNode1);
  EXPECT_TRUE(group.commit_command(60s)) << group.describe_replicas();
}

TEST_F(ViewChange, DropsTheEntriesOfAnIsolatedPrimary) {
  SimulatedGroup& group = start_group();
  group.isolate_node(kNode1);
  const format::EntryId id = group.propose_command(kNode1).value();
  group.run_for(1s);
  EXPECT_FALSE(group.get_replica(kNode1).get_leading_view());
  group.blocked_links.clear();
  expect_convergence();
  EXPECT_FALSE(group.checker.is_committed(id));
}

TEST_F(ViewChange, RestartedSingleMemberUsesANewView) {
  SimulatedGroup& group = start_group({.member_count = 1});
  crash_all_nodes();
  start_nodes({kNode1});
  EXPECT_TRUE(group.commit_command(3ms));
  EXPECT_EQ(get_view(kNode1), View{1});
}

}  // namespace
}  // namespace vrlog::vsr
