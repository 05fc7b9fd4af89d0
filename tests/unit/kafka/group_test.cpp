#include <gtest/gtest.h>

#include "kafka/coordinator/coordinator_state.h"
#include "kafka/coordinator/deleted_offsets.h"
#include "kafka/coordinator/state.h"
#include "test_broker.h"

namespace vrlog::kafka {
namespace {

constexpr const char* kGroupId = "group";

// A group member whose assignment is its own member ID.
struct Member : TestClient {
  using TestClient::TestClient;

  void start_join() {
    if (request.member_id.empty() && !request.instance_id) {
      const JoinGroupResponse response = call_broker(request);
      EXPECT_EQ(response.error, kMemberIdRequired);
      request.member_id = response.member_id;
    }
    send_request(request);
  }

  std::string finish_join() {
    joined = receive_response<JoinGroupRequest>();
    EXPECT_EQ(joined.error, kNoError);
    request.member_id = joined.member_id;
    SyncGroupRequest sync{kGroupId, joined.generation, request.member_id, request.instance_id};
    for (const JoinedMember& member : joined.members) {
      sync.assignments.push_back({member.member_id, Buffer::copy_from(to_bytes(member.member_id))});
    }
    return std::string(to_string_view(call_broker(sync).assignment));
  }

  std::string join_group() {
    start_join();
    return finish_join();
  }

  KafkaError send_heartbeat() {
    return call_broker(HeartbeatRequest{kGroupId, joined.generation, request.member_id,
                                        request.instance_id})
        .error;
  }

  OffsetCommitRequest make_commit(std::int64_t offset) const {
    OffsetCommitRequest commit{kGroupId, joined.generation, request.member_id, request.instance_id};
    commit.topics = {{kTopic, {{.offset = offset, .leader_epoch = 3, .metadata = "note"}}}};
    return commit;
  }

  KafkaError receive_commit_error() {
    return get_first_partition(receive_response<OffsetCommitRequest>()).error;
  }

  KafkaError commit_offset(std::int64_t offset) {
    send_request(make_commit(offset));
    return receive_commit_error();
  }

  OffsetFetchPartition fetch_offset() {
    const TopicList<std::int32_t> topics{{kTopic, {0}}};
    return get_first_partition(call_broker(OffsetFetchRequest{kGroupId, topics}));
  }

  JoinGroupRequest request{.group_id = kGroupId,
                           .session_timeout_ms = 10'000,
                           .rebalance_timeout_ms = 30'000,
                           .protocol_type = "consumer",
                           .protocols = {{"range"}}};
  JoinGroupResponse joined;
};

class Group : public testing::Test, public TestBroker {
 protected:
  void start_second_join() {
    first.join_group();
    second.start_join();
    world.run_for(10ms);
    EXPECT_EQ(first.send_heartbeat(), kRebalanceInProgress);
  }

  void finish_second_join() {
    const std::string assignment = first.join_group();
    EXPECT_EQ(assignment, first.request.member_id);
    EXPECT_FALSE(second.finish_join().empty());
    EXPECT_EQ(second.joined.generation, 2);
  }

  KafkaError delete_group() {
    return outsider.call_broker(DeleteGroupsRequest{{kGroupId}}).groups.at(0).error;
  }

  DescribedGroup describe_group() {
    return outsider.call_broker(DescribeGroupsRequest{{kGroupId}}).groups.at(0);
  }

  Member first{*this};
  Member second{*this};
  Member outsider{*this};
};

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

// The parameter is whether the coordinator fails over before the delayed query arrives.
class DelayedQuery : public Group, public testing::WithParamInterface<bool> {
 protected:
  // Holds the query of request on its way from the node to the coordinator.
  void delay_request(Member& member, const auto& request) {
    // This gives the connection its fencing token.
    member.send_heartbeat();
    router.held_groups = {{kConsumerGroupTopic, 0}};
    member.send_request(request);
    ASSERT_TRUE(world.run_until([this] { return !router.held_requests.empty(); }));
    router.held_groups.clear();
  }

  void abandon_request(Member& member, const auto& request) {
    delay_request(member, request);
    member.stream.reset();
  }

  void deliver_query() {
    world.run_for(200ms);
    if (GetParam()) router.fail_over_coordinator();
    router.release_requests();
    world.run_for(200ms);
  }
};

INSTANTIATE_TEST_SUITE_P(, DelayedQuery, testing::Bool());

TEST_P(DelayedQuery, CommitOfClosedConnectionKeepsLaterCommit) {
  abandon_request(first, first.make_commit(8));
  EXPECT_EQ(second.commit_offset(29), kNoError);
  deliver_query();
  EXPECT_EQ(second.fetch_offset().offset, 29);
}

TEST_P(DelayedQuery, CommitWithUnknownOutcomeKeepsLaterCommitOfItsConnection) {
  delay_request(first, first.make_commit(8));
  std::exchange(router.held_requests[0].on_reply,
                [](const vsr::Reply&) {})({.outcome = vsr::Outcome::kUnknown});
  EXPECT_EQ(first.receive_commit_error(), kNotCoordinator);
  EXPECT_EQ(first.commit_offset(29), kNoError);
  deliver_query();
  EXPECT_EQ(first.fetch_offset().offset, 29);
}

TEST_P(DelayedQuery, CommitOfOpenConnectionKeepsLaterCommitOfItsMember) {
  first.join_group();
  delay_request(first, first.make_commit(8));
  first.send_request(first.make_commit(9));
  second.request = first.request;
  second.joined = first.joined;
  EXPECT_EQ(second.commit_offset(29), kNoError);
  deliver_query();
  EXPECT_EQ(first.receive_commit_error(), kNotCoordinator);
  EXPECT_TRUE(first.wait_until_closed());
  EXPECT_EQ(second.fetch_offset().offset, 29);
}

TEST_P(DelayedQuery, CommitOfWaitingClientFollowsCommitOfAnotherClient) {
  delay_request(first, first.make_commit(8));
  EXPECT_EQ(second.commit_offset(29), kNoError);
  deliver_query();
  EXPECT_EQ(first.receive_commit_error(), kNoError);
  EXPECT_EQ(second.fetch_offset().offset, 8);
}

TEST_P(DelayedQuery, CommitDoesNotRecreateDeletedGroup) {
  abandon_request(first, first.make_commit(8));
  EXPECT_EQ(second.commit_offset(8), kNoError);
  EXPECT_EQ(delete_group(), kNoError);
  deliver_query();
  EXPECT_EQ(describe_group().state, "Dead");
}

TEST_P(DelayedQuery, DeletionKeepsLaterCommit) {
  abandon_request(first, DeleteGroupsRequest{{kGroupId}});
  EXPECT_EQ(second.commit_offset(29), kNoError);
  deliver_query();
  EXPECT_EQ(second.fetch_offset().offset, 29);
}

TEST_P(DelayedQuery, OffsetDeleteKeepsLaterCommit) {
  backend.format_version = OffsetsDeleted::kFirstVersion;
  router.set_coordinator_format(backend.format_version);
  abandon_request(first, OffsetDeleteRequest{kGroupId, {{kTopic, {{0}}}}});
  EXPECT_EQ(second.commit_offset(29), kNoError);
  deliver_query();
  EXPECT_EQ(second.fetch_offset().offset, 29);
}

TEST_P(DelayedQuery, JoinKeepsLaterStaticMember) {
  first.request.instance_id = second.request.instance_id = "static";
  abandon_request(first, first.request);
  second.join_group();
  deliver_query();
  EXPECT_EQ(second.send_heartbeat(), kNoError);
}

TEST_P(DelayedQuery, RemovalKeepsLaterStaticMember) {
  const LeaveGroupRequest removal{.group_id = kGroupId, .members = {{.instance_id = "static"}}};
  abandon_request(first, removal);
  second.request.instance_id = "static";
  second.join_group();
  deliver_query();
  EXPECT_EQ(second.send_heartbeat(), kNoError);
  EXPECT_EQ(outsider.call_broker(removal).members.at(0).error, kNoError);
  EXPECT_EQ(second.send_heartbeat(), kUnknownMemberId);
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
