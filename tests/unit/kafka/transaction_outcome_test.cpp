// A commit stays final beside an operator's abort and abandoned requests of its consumer group.
#include "transaction_fixture.h"

namespace vrlog::kafka {
namespace {

constexpr GroupId kCoordinator{kConsumerGroupTopic, 0};

class TransactionOutcome : public Transactions {
 protected:
  static OffsetCommitRequest make_plain_commit(std::int32_t index, std::int64_t offset) {
    OffsetCommitRequest commit{kBillingGroup};
    commit.topics = {{kTopic, {{.index = index, .offset = offset}}}};
    return commit;
  }

  WriteTxnMarkersRequest make_operator_abort() const {
    return {{{session.producer_id, session.producer_epoch, false, {{kTopic, {0}}}}}};
  }

  // Closes client's connection while the request waits on its way to group.
  void abandon_request(TestClient& client, GroupId group, const auto& request) {
    router.held_groups = {group};
    client.send_request(request);
    world.run_for(5ms);
    ASSERT_EQ(router.held_requests.size(), 1);
    client.stream.reset();
    router.held_groups.clear();
    world.run_for(5ms);
  }

  void release_requests() {
    world.run_for(5ms);
    router.release_requests();
    world.run_for(5ms);
  }

  // The deletion's token is newer than the TxnOffsetCommit, and older than the EndTxn.
  void expect_offset_after_late_request(const auto& request) {
    ASSERT_EQ(producer.commit_offset(10), kNoError);
    TestClient client(*this);
    ASSERT_EQ(get_first_partition(client.call_broker(make_plain_commit(1, 1))).error, kNoError);
    abandon_request(client, kCoordinator, request);
    ASSERT_EQ(producer.commit_transaction(), kNoError);
    world.run_for(5ms);
    router.fail_over_coordinator();
    release_requests();
    EXPECT_EQ(fetch_offset().offset, 10);
  }
};

// Bug 1220.
TEST_F(TransactionOutcome, OperatorAbortCommitsWhatTheCoordinatorHasCommitted) {
  for (const bool is_sealed : {false, true}) {
    ASSERT_EQ(producer.write_record(0, is_sealed ? "sealed" : "deleted"), kNoError);
    router.held_groups = {get_partition(0)};
    ASSERT_EQ(producer.commit_transaction(), kNoError);
    router.held_groups.clear();
    if (is_sealed) {
      router.get_host(get_partition(0)).has_seal = true;
      router.sealed_groups = {get_partition(0)};
    } else {
      router.restorable_topics = {kFirstUserTopic};
    }
    reader.call_broker(make_operator_abort());
    EXPECT_EQ(get_stable_offset(0), reader.get_end_offset(0));
    router.restorable_topics.clear();
    release_requests();
  }
  EXPECT_EQ(read_committed(0), (Values{"deleted", "sealed"}));
}

// Bug 2207.
TEST_F(TransactionOutcome, AbandonedOperatorAbortEndsNoLaterTransaction) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  TestClient client(*this);
  abandon_request(client, get_partition(0), make_operator_abort());
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  ASSERT_EQ(producer.write_record(0, "b"), kNoError);
  release_requests();
  EXPECT_EQ(producer.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), (Values{"a", "b"}));
}

// Bug 1221.
TEST_F(TransactionOutcome, AbandonedCommitReplacesNoPendingOffset) {
  TestClient client(*this);
  ASSERT_EQ(get_first_partition(client.call_broker(make_plain_commit(0, 1))).error, kNoError);
  abandon_request(client, kCoordinator, make_plain_commit(0, 5));
  ASSERT_EQ(producer.commit_offset(10), kNoError);
  router.fail_over_coordinator();
  release_requests();
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  world.run_for(5ms);
  EXPECT_EQ(fetch_offset().offset, 10);
}

TEST_F(TransactionOutcome, ConnectedClientWithAnOlderTokenStillCommitsAndDeletes) {
  ASSERT_EQ(get_first_partition(reader.call_broker(make_plain_commit(0, 1))).error, kNoError);
  ASSERT_EQ(producer.commit_offset(10), kNoError);
  ASSERT_EQ(get_first_partition(reader.call_broker(make_plain_commit(0, 5))).error, kNoError);
  EXPECT_EQ(fetch_offset().offset, 5);
  ASSERT_EQ(producer.commit_offset(11), kNoError);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  world.run_for(5ms);
  EXPECT_EQ(reader.call_broker(DeleteGroupsRequest{{kBillingGroup}}).groups.at(0).error, kNoError);
  EXPECT_EQ(fetch_offset().offset, -1);
}

// Bug 1222.
TEST_F(TransactionOutcome, AbandonedGroupDeletionKeepsALaterCommit) {
  expect_offset_after_late_request(DeleteGroupsRequest{{kBillingGroup}});
}

TEST_F(TransactionOutcome, AbandonedOffsetDeletionKeepsALaterCommit) {
  expect_offset_after_late_request(OffsetDeleteRequest{kBillingGroup, {{kTopic, {{0}}}}});
}

TEST_F(TransactionOutcome, AbandonedCommitKeepsALaterCommit) {
  expect_offset_after_late_request(make_plain_commit(0, 5));
}

TEST_F(TransactionOutcome, LaterOffsetWinsWhicheverTransactionCommitsFirst) {
  OtherProducer other(*this, "other");
  for (const bool is_earlier_first : {false, true}) {
    ASSERT_EQ(producer.commit_offset(5), kNoError);
    ASSERT_EQ(other.commit_offset(6 + is_earlier_first), kNoError);
    ASSERT_EQ(is_earlier_first ? producer.commit_transaction() : other.commit_transaction(),
              kNoError);
    ASSERT_EQ(is_earlier_first ? other.commit_transaction() : producer.commit_transaction(),
              kNoError);
    world.run_for(5ms);
    EXPECT_EQ(fetch_offset().offset, 6 + is_earlier_first);
  }
}

// Bug 2208.
TEST_F(TransactionOutcome, ConsumerWithAnInstanceIdCommitsOffsetsWithoutJoining) {
  ASSERT_EQ(producer.add_group(), kNoError);
  TxnOffsetCommitRequest commit = producer.make_commit(5);
  commit.instance_id = "instance";
  EXPECT_EQ(producer.send_once(commit), kNoError);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  world.run_for(5ms);
  EXPECT_EQ(fetch_offset().offset, 5);
}

}  // namespace
}  // namespace vrlog::kafka
