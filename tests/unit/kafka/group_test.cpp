#include <gtest/gtest.h>

#include "group_fixture.h"
#include "kafka/coordinator/coordinator_state.h"
#include "kafka/coordinator/deleted_offsets.h"

namespace vrlog::kafka {
namespace {

TEST_F(Group, KeepsMembersAndOffsetsThroughFailover) {
  start_second_join();
  EXPECT_EQ(first.commit_offset(5), kNoError);
  finish_second_join();
  router.fail_over_coordinator();
  EXPECT_EQ(first.send_heartbeat(), kNoError);
  EXPECT_EQ(second.send_heartbeat(), kNoError);
  EXPECT_EQ(second.fetch_offset().offset, 5);
  EXPECT_EQ(second.fetch_offset().leader_epoch, 3);
  EXPECT_EQ(second.fetch_offset().metadata, "note");
  EXPECT_EQ(describe_group().state, "Stable");
}

TEST_F(Group, ExpiresSilentMembersOfManyGroupsAfterFailover) {
  // A new primary activates only some of the groups in each tick.
  constexpr std::size_t kGroupCount = 150;
  first.request.instance_id = "static";
  first.request.session_timeout_ms = first.request.rebalance_timeout_ms = 200'000;
  for (std::size_t index = 0; index < kGroupCount; ++index) {
    first.request.group_id = fmt::format("group-{}", index);
    ASSERT_EQ(first.call_broker(first.request).error, kNoError);
  }
  router.fail_over_coordinator();
  const ListGroupsRequest request{.states = {"Empty"}};
  // The session timeout, and a margin of 5 s.
  world.run_for(204s);
  EXPECT_EQ(outsider.call_broker(request).groups.size(), 0);
  world.run_for(2s);
  EXPECT_EQ(outsider.call_broker(request).groups.size(), kGroupCount);
}

TEST_F(Group, AcceptsLateCommitAfterFailoverWithoutRenewingTheSession) {
  start_second_join();
  finish_second_join();
  router.fail_over_coordinator();
  world.run_for(9500ms);
  EXPECT_EQ(first.commit_offset(5), kNoError);
  EXPECT_EQ(first.send_heartbeat(), kNoError);
  world.run_for(1300ms);
  EXPECT_EQ(second.commit_offset(6), kNoError);
  world.run_for(1s);
  EXPECT_EQ(second.send_heartbeat(), kUnknownMemberId);
  EXPECT_EQ(first.send_heartbeat(), kRebalanceInProgress);
  EXPECT_EQ(first.fetch_offset().offset, 6);
}

TEST_F(Group, ContinuesWaitingJoinAfterTakeover) {
  second.request.instance_id = "static";
  start_second_join();
  run_takeover();
  world.run_for(10ms);
  finish_second_join();
  EXPECT_EQ(describe_group().members.size(), 2);
}

TEST_F(Group, ExpiresSilentMemberAndFencesItsCommit) {
  start_second_join();
  second.finish_join();
  EXPECT_EQ(second.joined.members.size(), 1);
  EXPECT_EQ(first.commit_offset(5), kUnknownMemberId);
  --second.joined.generation;
  EXPECT_EQ(second.commit_offset(5), kIllegalGeneration);
  EXPECT_EQ(second.fetch_offset().offset, -1);
}

TEST_F(Group, RemovesMemberThatHeartbeatsButNeverRejoins) {
  start_second_join();
  while (first.send_heartbeat() == kRebalanceInProgress) world.run_for(1s);
  second.finish_join();
  EXPECT_EQ(second.joined.members.size(), 1);
}

TEST_F(Group, ReplacesStaticMemberWithoutRebalance) {
  first.request.instance_id = second.request.instance_id = "static";
  const std::string assignment = first.join_group();
  EXPECT_EQ(second.join_group(), assignment);
  EXPECT_EQ(second.joined.generation, 1);
  router.fail_over_coordinator();
  EXPECT_EQ(first.send_heartbeat(), kFencedInstanceId);
  EXPECT_EQ(second.send_heartbeat(), kNoError);
}

TEST_F(Group, SelectsProtocolThatAllMembersSupport) {
  first.request.protocols = {{"sticky"}, {"range"}};
  start_second_join();
  finish_second_join();
  EXPECT_EQ(first.joined.protocol_name, "range");
  outsider.request.protocols = {{"sticky"}};
  EXPECT_EQ(outsider.call_broker(outsider.request).error, kInconsistentGroupProtocol);
}

TEST_F(Group, AllowsResetAndDeletionOnlyWhenEmpty) {
  EXPECT_EQ(delete_group(), kGroupIdNotFound);
  first.join_group();
  EXPECT_EQ(outsider.commit_offset(7), kUnknownMemberId);
  EXPECT_EQ(delete_group(), kNonEmptyGroup);

  EXPECT_EQ(first.call_broker(LeaveGroupRequest{kGroupId, first.request.member_id}, 1).error,
            kNoError);
  EXPECT_EQ(outsider.commit_offset(7), kNoError);
  EXPECT_EQ(outsider.call_broker(ListGroupsRequest{}).groups.at(0).state, "Empty");
  EXPECT_EQ(delete_group(), kNoError);
  EXPECT_EQ(describe_group().state, "Dead");
  EXPECT_EQ(outsider.fetch_offset().offset, -1);
}

TEST_F(Group, AllowsDeletionAsSoonAsLastSessionExpires) {
  first.join_group();
  // The session then expires between two ticks.
  world.run_for(3ms);
  EXPECT_EQ(first.send_heartbeat(), kNoError);
  world.run_for(10s);
  EXPECT_EQ(delete_group(), kNoError);
}

TEST_F(Group, RefusesMembersThatExceedOneEntry) {
  first.request.protocols[0].metadata = Buffer::copy_from(to_bytes(std::string(150'000, 'x')));
  std::deque<Member> members;
  while (outsider.call_broker(first.request).error == kMemberIdRequired && members.size() < 100) {
    members.emplace_back(*this).request = first.request;
    members.back().start_join();
    world.run_for(10ms);
  }
  EXPECT_EQ(outsider.call_broker(first.request).error, kGroupMaxSizeReached);
}

TEST_F(Group, FullCoordinatorAcceptsOnlyCommitsThatAddNothing) {
  router.max_coordinator_size = 4000;
  OffsetCommitRequest commit = outsider.make_commit(1);
  commit.topics[0].partitions = {{.index = 1, .metadata = std::string(4000, 'x')}};
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(get_first_partition(outsider.call_broker(commit)).error, kNoError);
    EXPECT_EQ(outsider.commit_offset(7), kPolicyViolation);
    router.fail_over_coordinator();
  }
  first.request.group_id = "new";
  EXPECT_EQ(first.call_broker(first.request).error, kPolicyViolation);
  EXPECT_EQ(delete_group(), kNoError);
  EXPECT_EQ(outsider.commit_offset(7), kNoError);
}

TEST_F(Group, KeepsReadOnlyCopyOfDeletedOffsetsForOneDay) {
  outsider.commit_offset(7);
  EXPECT_EQ(delete_group(), kNoError);
  router.fail_over_coordinator();
  EXPECT_TRUE(outsider.call_broker(ListGroupsRequest{}).groups.empty());
  OffsetCommitRequest commit = outsider.make_commit(9);
  commit.group_id = first.request.group_id = make_deleted_copy_id(kGroupId);
  EXPECT_EQ(get_first_partition(outsider.call_broker(commit)).error, kInvalidGroupId);
  EXPECT_EQ(first.call_broker(first.request).error, kInvalidGroupId);
  const OffsetFetchRequest fetch{commit.group_id};
  world.run_for(24h + 30min);
  EXPECT_EQ(get_first_partition(outsider.call_broker(fetch)).offset, 7);
  world.run_for(2h);
  EXPECT_TRUE(outsider.call_broker(fetch).topics.empty());
}

TEST_F(Group, RefusesOffsetDeleteBelowItsFormat) {
  outsider.commit_offset(7);
  EXPECT_EQ(outsider.call_broker(OffsetDeleteRequest{kGroupId, {{kTopic, {{0}}}}}).error,
            kUnsupportedVersion);
  EXPECT_EQ(outsider.fetch_offset().offset, 7);
}

TEST_F(Group, GivesRecreatedTopicNoOffsets) {
  outsider.commit_offset(7);
  ++backend.topics[0].id;
  EXPECT_EQ(outsider.fetch_offset().offset, -1);
  EXPECT_TRUE(outsider.call_broker(OffsetFetchRequest{kGroupId}).topics.empty());
}

TEST_F(Group, DropsOffsetsOfDeletedTopicWithinAnHour) {
  outsider.commit_offset(7);
  world.run_for(61min);
  EXPECT_EQ(outsider.fetch_offset().offset, 7);
  // The backend still lists the topic, so the fetch shows what the coordinator stores.
  router.deleted_topics = {kFirstUserTopic};
  world.run_for(61min);
  EXPECT_EQ(outsider.fetch_offset().offset, -1);
}

TEST_F(Group, DropsOffsetsOfDeletedTopicOverSeveralTicks) {
  router.set_coordinator_format(OffsetsDeleted::kFirstVersion);
  OffsetCommitRequest commit = outsider.make_commit(7);
  // These sort before kGroupId.
  for (int index = 0; index < 150; ++index) {
    commit.group_id = fmt::format("{}", index);
    outsider.call_broker(commit);
  }
  outsider.commit_offset(7);
  world.run_for(61min);
  EXPECT_EQ(outsider.fetch_offset().offset, 7);
  router.deleted_topics = {kFirstUserTopic};
  world.run_for(61min);
  EXPECT_EQ(outsider.fetch_offset().offset, -1);
  world.run_for(1h);
  EXPECT_TRUE(outsider.call_broker(ListGroupsRequest{}).groups.empty());
}

TEST_F(Group, NeverReportsMissingOffsetWhenItCannotKnow) {
  outsider.commit_offset(7);
  router.held_groups = {{kConsumerGroupTopic, 0}};
  world.schedule_event(1s, [this] { router.fail_requests(vsr::Outcome::kNotExecuted); });
  EXPECT_EQ(outsider.fetch_offset().error, kNotCoordinator);
  backend.unsynced_topics = std::exchange(backend.topics, {});
  backend.has_control_quorum = false;
  EXPECT_EQ(outsider.fetch_offset().error, kCoordinatorLoadInProgress);
  backend.has_control_quorum = true;
  EXPECT_EQ(outsider.fetch_offset().offset, 7);
}

TEST_F(Group, ReportsNoOffsetForDeletedTopic) {
  outsider.commit_offset(7);
  backend.topics.clear();
  EXPECT_EQ(outsider.fetch_offset().error, kNoError);
  EXPECT_EQ(outsider.fetch_offset().offset, -1);
}

TEST_F(Group, TellsRestartedStaticLeaderToSkipAssignmentFromVersion9) {
  first.request.instance_id = second.request.instance_id = outsider.request.instance_id = "static";
  first.join_group();
  EXPECT_FALSE(first.joined.skips_assignment);
  second.join_group();
  EXPECT_TRUE(second.joined.skips_assignment);
  EXPECT_EQ(second.joined.leader_id, second.joined.member_id);
  EXPECT_EQ(second.joined.members.at(0).member_id, second.joined.member_id);
  const JoinGroupResponse response = outsider.call_broker(outsider.request, 8);
  EXPECT_EQ(response.leader_id, second.joined.member_id);
  EXPECT_TRUE(response.members.empty());
}

TEST_F(Group, RebalancesWhenRestartedStaticMemberPrefersAnotherProtocol) {
  first.request.instance_id = second.request.instance_id = "static";
  second.request.protocols = {{"sticky"}, {"range"}};
  first.join_group();
  second.join_group();
  EXPECT_EQ(second.joined.generation, 2);
  EXPECT_EQ(second.joined.protocol_name, "sticky");
}

TEST_F(Group, KeepsAbsentStaticMemberUntilItsSessionTimeout) {
  first.request.instance_id = "static";
  first.request.session_timeout_ms = 100'000;
  second.request.session_timeout_ms = 200'000;
  start_second_join();
  second.finish_join();
  EXPECT_EQ(second.joined.leader_id, second.joined.member_id);
  EXPECT_EQ(second.joined.members.size(), 2);
  world.run_for(65s);
  EXPECT_EQ(describe_group().members.size(), 2);
  world.run_for(10s);
  EXPECT_EQ(describe_group().members.size(), 1);
}

TEST_F(Group, RemovesMemberThatSendsHeartbeatsButNeverSyncs) {
  start_second_join();
  first.join_group();
  second.joined = second.receive_response<JoinGroupRequest>();
  for (int count = 0; count < 7; ++count) {
    world.run_for(4s);
    EXPECT_EQ(first.send_heartbeat(), kNoError);
    EXPECT_EQ(second.send_heartbeat(), kNoError);
  }
  world.run_for(4s);
  EXPECT_EQ(first.send_heartbeat(), kRebalanceInProgress);
  EXPECT_EQ(second.send_heartbeat(), kUnknownMemberId);
}

TEST_F(Group, GivesReturningStaticMemberItsAssignmentWithoutRebalance) {
  first.request.instance_id = "static";
  first.request.session_timeout_ms = 100'000;
  start_second_join();
  second.finish_join();
  const std::string assignment = first.join_group();
  EXPECT_EQ(assignment, first.request.member_id);
  EXPECT_EQ(second.send_heartbeat(), kNoError);
}

TEST_F(Group, WaitsWhileOnlyAbsentStaticMembersRemain) {
  first.request.instance_id = "static";
  first.request.session_timeout_ms = 100'000;
  start_second_join();
  finish_second_join();
  world.run_for(95s);
  EXPECT_EQ(describe_group().state, "PreparingRebalance");
  EXPECT_EQ(describe_group().members.size(), 1);
  world.run_for(10s);
  EXPECT_EQ(describe_group().state, "Empty");
}

TEST_F(Group, ReturnsOnlyValidUtf8ToOtherClients) {
  first.request.protocol_type = "a\xff";
  first.request.instance_id = std::string(INT16_MAX, '\xff');
  first.join_group();
  OffsetCommitRequest commit = first.make_commit(1);
  commit.topics[0].partitions[0].metadata = "\u00e9\xff";
  first.call_broker(commit);
  EXPECT_EQ(outsider.call_broker(ListGroupsRequest{}).groups.at(0).protocol_type, "a\ufffd");
  EXPECT_TRUE(describe_group().members.at(0).instance_id.value().ends_with("\ufffd"));
  EXPECT_EQ(outsider.fetch_offset().metadata, "\u00e9\ufffd");
}

TEST_F(Group, ListsStatesInAnyLetterCase) {
  first.join_group();
  EXPECT_EQ(outsider.call_broker(ListGroupsRequest{{"STABLE"}}).groups.size(), 1);
  EXPECT_EQ(outsider.call_broker(ListGroupsRequest{{"empty"}}).groups.size(), 0);
  EXPECT_EQ(outsider.call_broker(ListGroupsRequest{.types = {"Classic"}}).groups.at(0).type,
            "classic");
  EXPECT_TRUE(outsider.call_broker(ListGroupsRequest{.types = {"consumer"}}).groups.empty());
}

TEST_F(Group, RefusesMemberRequestsForEmptyOrUnknownGroupId) {
  EXPECT_EQ(first.call_broker(JoinGroupRequest{}).error, kInvalidGroupId);
  EXPECT_EQ(first.call_broker(SyncGroupRequest{}).error, kInvalidGroupId);
  EXPECT_EQ(first.call_broker(HeartbeatRequest{}).error, kInvalidGroupId);
  EXPECT_EQ(first.call_broker(LeaveGroupRequest{}).error, kInvalidGroupId);
  first.joined.generation = 1;
  EXPECT_EQ(first.commit_offset(5), kIllegalGeneration);
}

TEST_F(Group, HoldsFindCoordinatorUntilPartitionsExist) {
  backend.coordinator_partition_count = 0;
  world.schedule_event(1s, [this] { backend.coordinator_partition_count = 1; });
  EXPECT_EQ(first.call_broker(FindCoordinatorRequest{kGroupId}).host, "node-1");
}

TEST(CoordinatorState, ExpiresOnlyGroupsThatStayIdle) {
  CoordinatorState state;
  for (const char* group_id : {"idle", "committing", "joined"}) {
    state.apply_change(OffsetsCommitted{group_id, {{get_partition(0), {}}}});
  }
  state.apply_change(GroupChanged{"joined", {.members = {{"member", {}}}}});
  for (int hour = 0; hour <= 3; ++hour) {
    EXPECT_EQ(state.get_group_count(), 3);
    state.apply_change(OffsetsCommitted{"committing"});
    state.apply_change(HourElapsed{.retention_hours = 3});
  }
  EXPECT_EQ(state.get_group_count(), 2);
  EXPECT_EQ(state.find_group("idle"), nullptr);
}

}  // namespace
}  // namespace vrlog::kafka
