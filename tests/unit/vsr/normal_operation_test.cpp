#include "group_fixture.h"

namespace vrlog::vsr {
namespace {

using testing::ElementsAre;
using NormalOperation = GroupFixture;

TEST(Founding, BecomesWritableWithoutTimeoutOrViewChange) {
  for (const std::uint32_t member_count : {1, 3, 5}) {
    SimulatedGroup group({.member_count = member_count});
    EXPECT_TRUE(group.commit_command(3ms)) << member_count;
    EXPECT_EQ(group.get_replica(kNode1).get_leading_view(), format::EpochView{});
  }
}

TEST(Founding, WaitsForAPrimaryThatIsCreatedLate) {
  SimulatedGroup group({});
  // Its first heartbeats were sent before the other nodes started, so they have not heard of it.
  group.get_node(kNode1).pause_process(3s);
  group.run_for(3s);
  EXPECT_TRUE(group.commit_command(3ms));
  group.run_for(1s);
  EXPECT_EQ(group.get_replica(kNode1).get_leading_view(), format::EpochView{});
}

TEST_F(NormalOperation, CommitsWithoutThePrimarysWrite) {
  SimulatedGroup& group = start_group();
  group.get_node(kNode1).stall_disk(100ms);
  const format::EntryId id = group.propose_command(kNode1).value();
  group.run_for(1ms);
  EXPECT_TRUE(group.checker.is_committed(id));
  EXPECT_FALSE(get_disk(kNode1).contains(id));
}

TEST_F(NormalOperation, LimitsThePipelineAndCommitsNothingWithoutAMajority) {
  SimulatedGroup& group = start_group({.replica = {.max_pipeline_size = 1000}});
  const Op commit = group.checker.get_commit();
  group.get_node(kNode2).stall_disk(100ms);
  group.get_node(kNode3).stall_disk(100ms);
  std::uint64_t proposal_count = 0;
  while (group.propose_command(kNode1)) ++proposal_count;
  EXPECT_THAT(proposal_count, testing::AllOf(testing::Gt(5), testing::Lt(20)));
  group.run_for(99ms);
  EXPECT_EQ(group.checker.get_commit(), commit);
  group.run_for(2ms);
  EXPECT_EQ(group.checker.get_commit(), commit + proposal_count);
}

TEST_F(NormalOperation, WritesTheDurableRecordOncePerOffsetBlock) {
  SimulatedGroup& group = start_group({.replica = {.offset_block_size = 100}});
  int write_count = 0;
  group.on_state_write = [&](NodeId id, const format::DurableState&) {
    write_count += id == kNode1 ? 1 : 0;
  };
  commit_commands(1050);
  EXPECT_EQ(write_count, 10);
}

TEST_F(NormalOperation, HoldsARequestThatExceedsTheReservation) {
  SimulatedGroup& group = start_group({.replica = {.offset_block_size = 100}});
  EXPECT_FALSE(group.propose_command(kNode1, 5000));
  group.run_for(1ms);
  const format::EntryId id = group.propose_command(kNode1, 5000).value();
  EXPECT_TRUE(group.run_until([&] { return group.checker.is_committed(id); }, 3ms));
}

TEST_F(NormalOperation, LeavesNoOffsetGapAfterEveryNodeCrashes) {
  SimulatedGroup& group = start_group();
  const Offset end_offset = group.get_replica(kNode1).get_applied_end_offset();
  crash_all_nodes();
  start_nodes({kNode1, kNode2, kNode3});
  ASSERT_TRUE(group.commit_command(10ms));
  EXPECT_EQ(group.get_replica(group.find_leader()).get_applied_end_offset(), end_offset + 1);
}

TEST_F(NormalOperation, CatchesUpUnderLoadFromTheCacheOrByStateTransfer) {
  for (const std::size_t cache_size : {1 << 20, 5000}) {
    SimulatedGroup& group =
        start_group({.replica = {.fetch_window_size = 1000}, .cache_size = cache_size});
    generate_load(100us);
    group.kill_process(kNode3);
    group.run_for(300ms);
    start_nodes({kNode3});
    group.run_for(400ms);
    EXPECT_LT(group.checker.get_commit() - group.get_replica(kNode3).get_applied_id().op, 5);
    EXPECT_TRUE(group.get_replica(kNode1).get_progress().at(2).is_caught_up);
    EXPECT_EQ(get_view(kNode1), View{0});
  }
}

TEST_F(NormalOperation, ABackupOfAnIdleGroupLagsOnlyFromTheNextEntry) {
  SimulatedGroup& group = start_group();
  group.run_for(1s);
  Replica& primary = group.get_replica(kNode1);
  // A quiescent replica gets a few ticks between two heartbeats.
  MonotonicTime now = group.get_time();
  const auto run_ticks = [&] {
    for (int tick = 0; tick < 6; ++tick) primary.handle_tick(now += kTickInterval);
  };
  run_ticks();
  primary.propose_entry(format::EntryKind::kBarrier, {}, 0, now);
  EXPECT_TRUE(primary.get_progress().at(2).is_caught_up);
  run_ticks();
  EXPECT_FALSE(primary.get_progress().at(2).is_caught_up);
}

// Starts node 3, and returns the largest number of entries that it fetches in one event.
std::uint64_t measure_largest_reply(SimulatedGroup& group) {
  const Op commit = group.checker.get_commit();
  group.get_node(kNode3).start_process();
  std::uint64_t previous_count = 0;
  std::uint64_t largest_count = 0;
  const auto has_caught_up = [&] {
    const Replica& replica = group.get_replica(kNode3);
    const std::uint64_t count = replica.get_statistics().fetched_entry_count;
    largest_count = std::max(largest_count, count - std::exchange(previous_count, count));
    return replica.get_applied_id().op >= commit;
  };
  EXPECT_TRUE(group.run_until(has_caught_up, 10s));
  return largest_count;
}

TEST_F(NormalOperation, LimitsCatchUpRepliesOnlyWhileTheGroupServes) {
  for (const bool has_majority : {true, false}) {
    SimulatedGroup& group = start_group({.cache_size = 1 << 20});
    group.kill_process(kNode3);
    commit_commands(1000);
    if (!has_majority) group.kill_process(kNode2);
    const std::uint64_t largest_count = measure_largest_reply(group);
    EXPECT_TRUE(has_majority ? largest_count == 64 : largest_count >= 1000) << largest_count;
  }
}

TEST_F(NormalOperation, ChangesTheFormatInBothDirections) {
  SimulatedGroup& group = start_group();
  for (const FormatVersion version : {FormatVersion{2}, format::kFormat1}) {
    group.kill_process(kNode3);
    group.get_node(kNode1).call_replica([&](Replica& replica, MonotonicTime now) {
      EXPECT_FALSE(replica.propose_format(FormatVersion{3}, now));
      EXPECT_TRUE(replica.propose_format(version, now));
      EXPECT_FALSE(replica.can_propose());
    });
    EXPECT_TRUE(group.commit_command(1ms));
    start_nodes({kNode3});
    group.run_for(200ms);
    for (const NodeId id : group.target_nodes)
      EXPECT_EQ(get_disk(id).state.format_version, version);
  }
}

TEST_F(NormalOperation, CatchesUpPastEntriesAboveTheFloorByStateTransfer) {
  SimulatedGroup& group = start_group();
  group.kill_process(kNode3);
  for (const FormatVersion version : {FormatVersion{2}, format::kFormat1}) {
    group.get_node(kNode1).call_replica([&](Replica& replica, MonotonicTime now) {
      EXPECT_TRUE(replica.propose_format(version, now));
    });
    commit_commands(1);
  }
  start_nodes({kNode3});
  group.get_replica(kNode3).set_format_policy({.floor = format::kFormat1});
  group.run_for(1s);
  expect_convergence();
  EXPECT_EQ(get_disk(kNode3).state.checkpoint.entry, group.get_replica(kNode1).get_applied_id());
}

TEST_F(NormalOperation, SharesAFormatTargetOnlyWithAMajority) {
  SimulatedGroup& group = start_group();
  for (const NodeId id : {kNode1, kNode2}) {
    group.get_node(id).call_replica([](Replica& replica, MonotonicTime) {
      replica.set_format_policy({.target = FormatVersion{2}});
    });
    group.run_for(500ms);
    EXPECT_EQ(group.get_replica(kNode1).is_format_target_shared(), id == kNode2);
  }
}

TEST_F(NormalOperation, ComparesDigestsAtTheSameOp) {
  SimulatedGroup& group = start_group({.member_count = 5});
  const auto report_digest = [&](NodeId id, std::uint64_t op, std::uint64_t checksum) {
    group.get_node(id).call_replica([&](Replica& replica, MonotonicTime now) {
      replica.report_digest({.op = Op{op}, .checksum = Checksum{checksum}}, now);
    });
  };
  report_digest(kNode1, 2, 77);
  report_digest(kNode2, 2, 77);
  report_digest(kNode3, 2, 78);
  report_digest(kNode4, 1, 76);
  group.run_for(1ms);
  const DigestComparison comparison = group.get_replica(kNode1).compare_digests().value();
  EXPECT_THAT(comparison.matching_nodes, ElementsAre(kNode2));
  EXPECT_THAT(comparison.mismatching_nodes, ElementsAre(kNode3));
  EXPECT_THAT(comparison.pending_nodes, ElementsAre(kNode4, kNode5));
}

TEST_F(NormalOperation, IgnoresAnAcknowledgementOfOtherBytes) {
  SimulatedGroup& group = start_group();
  group.blocked_frame_types = {Prepare::kFrameType};
  const format::EntryId id = group.propose_command(kNode1).value();
  const PrepareOk prepare_ok{.group = kTestGroup,
                             .incarnation = Incarnation{2},
                             .head = {.op = id.op, .checksum = id.checksum + 1}};
  group.send_frame(kNode2, kNode1,
                   format::parse_frame(format::encode_frame(prepare_ok, format::kFormat1)).value());
  group.run_for(1ms);
  EXPECT_FALSE(group.checker.is_committed(id));
  EXPECT_EQ(group.get_replica(kNode1).get_statistics().checksum_mismatch_count, 1);
}

TEST_F(NormalOperation, RejectsAPrepareWithAnInvalidMembership) {
  SimulatedGroup& group = start_group();
  Replica& backup = group.get_replica(kNode2);
  const format::EntryId head = backup.get_applied_id();
  const format::Membership empty_membership{.epoch = MembershipEpoch{1}};
  const format::Entry entry =
      format::make_entry({.group = kTestGroup,
                          .op = head.op + 1,
                          .parent = head.checksum,
                          .kind = format::EntryKind::kReconfigure,
                          .body = format::encode_value(empty_membership, format::kFormat1)},
                         format::kFormat1);
  const Buffer frame =
      format::encode_frame(Prepare{.group = kTestGroup, .entry = entry.frame}, format::kFormat1);
  const Result<> result =
      backup.handle_frame(kNode1, format::parse_frame(frame).value(), group.get_time());
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("member_count=0"));
  EXPECT_EQ(backup.get_status().head, head.op);
}

}  // namespace
}  // namespace vrlog::vsr
