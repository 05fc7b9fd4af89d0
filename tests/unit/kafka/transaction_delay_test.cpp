// Requests and markers that arrive late or twice. Each late request uses an abandoned connection.
#include "partition/requests.h"
#include "transaction_fixture.h"

namespace vrlog::kafka {
namespace {

// KAFKA-17754.
TEST_F(Transactions, LateCommitDoesNotCommitTheNextTransaction) {
  ASSERT_EQ(producer.write_record(0, "first"), kNoError);
  const EndTxnRequest late_commit = producer.make_end(true);
  ASSERT_EQ(successor.commit_transaction(), kNoError);
  ASSERT_EQ(successor.write_record(0, "a"), kNoError);
  EXPECT_EQ(producer.send_once(late_commit), kConcurrentTransactions);
  ASSERT_EQ(successor.write_record(0, "b"), kNoError);
  ASSERT_EQ(successor.abort_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), Values{"first"});
}

TEST_F(Transactions, LateAbortDoesNotTearTheNextTransaction) {
  ASSERT_EQ(producer.write_record(0, "first"), kNoError);
  const EndTxnRequest late_abort = producer.make_end(false);
  ASSERT_EQ(successor.abort_transaction(), kNoError);
  ASSERT_EQ(successor.write_record(0, "a"), kNoError);
  router.fail_over_coordinator();
  EXPECT_EQ(producer.send_once(late_abort), kConcurrentTransactions);
  ASSERT_EQ(successor.write_record(0, "b"), kNoError);
  ASSERT_EQ(successor.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), (Values{"a", "b"}));
}

TEST_F(Transactions, LateRetryOfARefusedCommitProvesNothing) {
  ProducerConnection third(*this, session);
  ASSERT_EQ(producer.write_record(0, "first"), kNoError);
  ASSERT_EQ(third.send_once(third.make_end(true)), kConcurrentTransactions);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  EXPECT_EQ(third.send_once(third.make_end(true)), kConcurrentTransactions);
  EXPECT_EQ(read_committed(0), Values{"first"});
}

TEST_F(Transactions, QueryThatTheRouterRepeatsEndsNoLaterTransaction) {
  ASSERT_EQ(producer.write_record(0, "first"), kNoError);
  router.held_groups = {{kConsumerGroupTopic, 0}};
  producer.send_request(producer.make_end(true));
  world.run_for(5ms);
  const vsr::Request copy = router.held_requests.at(0).request;
  router.release_requests();
  ASSERT_EQ(producer.receive_response<EndTxnRequest>().error, kNoError);
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  router.submit_request({kConsumerGroupTopic, 0}, copy, [](const vsr::Reply&) {});
  EXPECT_EQ(read_committed(0), Values{"first"});
}

TEST_F(Transactions, RequestsAfterTheAbortHangNothing) {
  ASSERT_EQ(producer.write_record(0, "first"), kNoError);
  ASSERT_EQ(producer.add_group(), kNoError);
  ASSERT_EQ(successor.abort_transaction(), kNoError);
  world.run_for(5ms);
  EXPECT_EQ(producer.send_once(producer.make_batch(0, "late")), kInvalidTransactionState);
  EXPECT_EQ(producer.send_once(producer.make_commit(7)), kInvalidTransactionState);
  EXPECT_EQ(get_stable_offset(0), 2);
  EXPECT_EQ(reader.get_end_offset(0), 2);
  EXPECT_EQ(fetch_offset().error, kNoError);
}

TEST_F(Transactions, LateBatchDoesNotJoinTheNextTransaction) {
  ASSERT_EQ(producer.write_record(0, "first"), kNoError);
  const ProduceRequest late_batch = producer.make_batch(0, "late");
  ASSERT_EQ(successor.abort_transaction(), kNoError);
  ASSERT_EQ(successor.send_with_retry(successor.make_add(0)), kNoError);
  router.start_leader_epoch(get_partition(0), LeaderEpoch{2});
  EXPECT_EQ(producer.send_once(late_batch), kNotEnoughReplicas);
  ASSERT_EQ(successor.write_record(0, "a"), kNoError);
  ASSERT_EQ(successor.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), Values{"a"});
}

TEST_F(Transactions, BatchWithTheSequenceOfAnAbortedOneIsNoDuplicate) {
  ASSERT_EQ(producer.write_record(0, "same"), kNoError);
  ASSERT_EQ(producer.abort_transaction(), kNoError);
  session.sequences[0] = 0;
  EXPECT_EQ(producer.write_record(0, "same"), kInvalidTransactionState);
}

TEST_F(Transactions, LateOffsetsDoNotJoinTheNextTransaction) {
  ASSERT_EQ(producer.commit_offset(1), kNoError);
  ASSERT_EQ(producer.add_group(), kNoError);
  const TxnOffsetCommitRequest late_commit = producer.make_commit(2);
  ASSERT_EQ(successor.abort_transaction(), kNoError);
  ASSERT_EQ(successor.add_group(), kNoError);
  producer.call_broker(ApiVersionsRequest{"librdkafka"});
  EXPECT_EQ(producer.send_once(late_commit), kCoordinatorLoadInProgress);
  ASSERT_EQ(successor.commit_transaction(), kNoError);
  EXPECT_EQ(fetch_offset().offset, -1);
}

// Bug 2970.
TEST_F(Transactions, LateRetryOfStoredOffsetsDoesNotJoinTheNextTransaction) {
  ASSERT_EQ(producer.commit_offset(1), kNoError);
  ASSERT_EQ(successor.abort_transaction(), kNoError);
  ASSERT_EQ(successor.add_group(), kNoError);
  // The client has sent no software name, like KafkaJS, which retries this error.
  EXPECT_EQ(producer.send_once(producer.make_commit(1)), kUnknownTopicOrPartition);
  ASSERT_EQ(successor.commit_transaction(), kNoError);
  world.run_for(5ms);
  EXPECT_EQ(fetch_offset().offset, -1);
}

TEST_F(Transactions, RepeatedUpdatesLeaveTheNextTransactionOpen) {
  ASSERT_EQ(producer.write_record(0, "first"), kNoError);
  router.held_groups = {get_partition(0)};
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  const vsr::Request copy = router.held_requests.at(0).request;
  router.release_requests();
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  std::optional<vsr::Reply> reply;
  router.submit_request(get_partition(0), copy, [&](vsr::Reply result) { reply = result; });
  EXPECT_EQ(get_stable_offset(0), 2);
  EXPECT_EQ(partition::parse_reply<partition::UpdateTransactionReply>(reply.value())->status,
            partition::Status::kOk);
}

TEST_F(Transactions, NextTransactionCarriesAMarkerThatIsLate) {
  ASSERT_EQ(producer.write_record(0, "first"), kNoError);
  router.held_groups = {get_partition(0)};
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  router.held_groups.clear();
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  EXPECT_EQ(read_committed(0), Values{"first"});
  router.release_requests();
  EXPECT_EQ(get_stable_offset(0), 2);
  EXPECT_EQ(producer.retry_count, 0);
}

TEST_F(Transactions, LateRegistrationOpensNoTransaction) {
  const AddPartitionsToTxnRequest late_add = producer.make_add(0);
  ASSERT_EQ(successor.write_record(0, "first"), kNoError);
  ASSERT_EQ(successor.commit_transaction(), kNoError);
  EXPECT_EQ(producer.send_once(late_add), kConcurrentTransactions);
  world.run_for(2 * kTimeoutMs * 1ms);
  EXPECT_EQ(successor.write_record(0, "a"), kNoError);
}

// Bug 5974.
TEST_F(Transactions, LateInitializationAbortsNoTransaction) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  EXPECT_EQ(producer.send_once(producer.make_init(false)), kConcurrentTransactions);
  ASSERT_EQ(successor.initialize_producer(), kNoError);
  ASSERT_EQ(successor.write_record(0, "b"), kNoError);
  EXPECT_EQ(producer.send_once(producer.make_init(false)), kConcurrentTransactions);
  ASSERT_EQ(successor.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), Values{"b"});
}

TEST_F(Transactions, BusyProducerDoesNotOutdateTheProofOfANewInstance) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  ASSERT_EQ(successor.send_once(successor.make_init(false)), kConcurrentTransactions);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  ASSERT_EQ(producer.write_record(0, "b"), kNoError);
  EXPECT_EQ(successor.send_once(successor.make_init(false)), kNoError);
  EXPECT_EQ(producer.commit_transaction(), kProducerFenced);
}

}  // namespace
}  // namespace vrlog::kafka
