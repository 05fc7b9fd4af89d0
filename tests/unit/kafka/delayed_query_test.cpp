#include "format/encoder.h"
#include "group_fixture.h"
#include "kafka/coordinator/deleted_offsets.h"
#include "kafka/coordinator/queries.h"

namespace vrlog::kafka {
namespace {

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

TEST_P(DelayedQuery, FirstCommitsOfAConnectionLowerAnOffsetOnlyWhenRepeated) {
  first.join_group();
  EXPECT_EQ(first.commit_offset(29), kNoError);
  deliver_query();
  second.request = first.request;
  second.joined = first.joined;
  second.send_request(HeartbeatRequest{kGroupId, first.joined.generation, first.request.member_id});
  for (const int offset : {27, 28}) second.send_request(second.make_commit(offset));
  EXPECT_EQ(second.receive_response<HeartbeatRequest>().error, kNoError);
  EXPECT_EQ(second.receive_commit_error(), kCoordinatorLoadInProgress);
  EXPECT_EQ(second.receive_commit_error(), kCoordinatorLoadInProgress);
  EXPECT_EQ(outsider.fetch_offset().offset, 29);
  EXPECT_EQ(second.commit_offset(28), kNoError);
  EXPECT_EQ(outsider.fetch_offset().offset, 28);
}

TEST_P(DelayedQuery, DeletionCopiesACommitThatIsNotApplied) {
  EXPECT_EQ(first.commit_offset(10), kNoError);
  delay_request(first, first.make_commit(20));
  const CoordinatorVersion latest{LeaderEpoch{INT32_MAX}};
  router.held_groups = {{kConsumerGroupTopic, 0}};
  router.submit_request(
      {kConsumerGroupTopic, 0},
      {.body = format::encode_value(CoordinatorRequest{{latest, latest}, DeleteQuery{kGroupId}},
                                    format::kFormat1)},
      [](const vsr::Reply&) {});
  ASSERT_TRUE(world.run_until([this] { return router.held_requests.size() == 2; }));
  router.held_groups.clear();
  deliver_query();
  EXPECT_EQ(first.receive_commit_error(), kNoError);
  EXPECT_EQ(describe_group().state, "Dead");
  const OffsetFetchRequest copy{make_deleted_copy_id(kGroupId), {{{kTopic, {0}}}}};
  EXPECT_EQ(get_first_partition(outsider.call_broker(copy)).offset, 20);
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

}  // namespace
}  // namespace vrlog::kafka
