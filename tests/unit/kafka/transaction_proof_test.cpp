// Stock clients pass the fences against late requests without an error that harms them.
#include "../../scenarios/known_bug.h"
#include "kafka/connection/transaction_traits.h"
#include "transaction_fixture.h"

namespace vrlog::kafka {
namespace {

constexpr ApiVersion kLibrdkafkaEndVersion = 1;

class TransactionProofs : public Transactions {
 protected:
  // Returns the error of each partition, for one request with a batch for partitions 0 and 1.
  static std::vector<KafkaError> write_both(ProducerConnection& connection,
                                            std::string_view value) {
    ProduceRequest request = connection.make_batch(0, value);
    request.topics[0].partitions.push_back(connection.make_batch(1, value).topics[0].partitions[0]);
    const ProduceResponse response = connection.call_broker(request);
    return {response.topics[0].partitions[0].error, response.topics[0].partitions[1].error};
  }

  void add_both(ProducerConnection& connection) {
    ASSERT_EQ(connection.send_with_retry(AddPartitionsToTxnRequest{session, {{kTopic, {0, 1}}}}),
              kNoError);
  }

  static KafkaError abort_as_librdkafka(ProducerConnection& connection) {
    return connection.call_broker(connection.make_end(false), kLibrdkafkaEndVersion).error;
  }

  // Returns the nodes that FindCoordinator names to 16 clients whose IDs start with prefix.
  std::set<std::int32_t> find_coordinators(std::string_view prefix, std::int8_t key_type) {
    std::set<std::int32_t> node_ids;
    for (int index = 0; index < 16; ++index) {
      reader.client_id = fmt::format("{}{}", prefix, index);
      node_ids.insert(reader.call_broker(FindCoordinatorRequest{"key", key_type}, 2).node_id);
    }
    return node_ids;
  }

  void set_coordinator_replicas(const PartitionInfo& info) {
    for (std::uint32_t index = 0; index < backend.coordinator_partition_count; ++index)
      backend.partitions[{kConsumerGroupTopic, index}] = info;
  }

  const std::vector<KafkaError> successes{kNoError, kNoError};
};

// Bug 2209.
TEST_F(TransactionProofs, RegistrationProvesTheBatchesOfItsConnection) {
  ASSERT_EQ(producer.write_record(0, "first"), kNoError);
  ASSERT_EQ(producer.abort_transaction(), kNoError);
  add_both(producer);
  EXPECT_EQ(write_both(producer, "a"), successes);
}

// Bug 2209.
TEST_F(TransactionProofs, UnnamedClientHasAllBatchesOfARequestRefusedOrNone) {
  ASSERT_EQ(producer.write_record(0, "first"), kNoError);
  ASSERT_EQ(producer.abort_transaction(), kNoError);
  add_both(producer);
  EXPECT_EQ(write_both(successor, "a"), (std::vector{kNotEnoughReplicas, kNotEnoughReplicas}));
  EXPECT_EQ(reader.get_end_offset(1), 0);
  EXPECT_EQ(write_both(successor, "b"), successes);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), Values{"b"});
  EXPECT_EQ(read_committed(1), Values{"b"});
}

TEST_F(TransactionProofs, RegistrationProvesNothingForTheNextTransaction) {
  ASSERT_EQ(producer.commit_offset(1), kNoError);
  ASSERT_EQ(producer.write_record(0, "first"), kNoError);
  ASSERT_EQ(producer.abort_transaction(), kNoError);
  add_both(producer);
  ASSERT_EQ(producer.add_group(), kNoError);
  ASSERT_EQ(successor.abort_transaction(), kNoError);
  add_both(successor);
  ASSERT_EQ(successor.add_group(), kNoError);
  EXPECT_EQ(write_both(producer, "late"), (std::vector{kNotEnoughReplicas, kNotEnoughReplicas}));
  EXPECT_EQ(producer.send_once(producer.make_commit(2)), kUnknownTopicOrPartition);
  ASSERT_EQ(successor.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), Values{});
  EXPECT_EQ(fetch_offset().offset, -1);
}

TEST_F(TransactionProofs, TakeoverAnswersARequestThatWaitsForItsProbes) {
  add_both(producer);
  ProduceRequest request = producer.make_batch(0, "a");
  request.topics[0].partitions.push_back(producer.make_batch(1, "a").topics[0].partitions[0]);
  router.held_groups = {get_partition(1)};
  producer.send_request(request);
  world.run_for(5ms);
  EXPECT_EQ(reader.get_end_offset(0), 0);
  run_takeover();
  router.release_requests();
  EXPECT_EQ(get_first_partition(producer.receive_response<ProduceRequest>()).error, kNoError);
  EXPECT_EQ(reader.get_end_offset(0), 1);
  EXPECT_EQ(reader.get_end_offset(1), 1);
}

// Bug 4216.
TEST_F(TransactionProofs, LibrdkafkaContinuesInTheNextEpochAfterAnAbort) {
  for (ProducerConnection* connection : {&producer, &successor})
    connection->call_broker(ApiVersionsRequest{"confluent-kafka-python", "1.7.0-rdkafka-2.0.2"});
  ASSERT_EQ(producer.write_record(0, "first"), kNoError);
  const ProduceRequest late_batch = successor.make_batch(0, "late");
  ASSERT_EQ(abort_as_librdkafka(producer), kUnknownProducerId);
  EXPECT_EQ(get_stable_offset(0), 2);
  ASSERT_EQ(producer.initialize_producer(/*is_renewal=*/true), kNoError);
  ASSERT_EQ(producer.send_once(producer.make_add(0)), kNoError);
  EXPECT_EQ(successor.send_once(late_batch), kInvalidProducerEpoch);
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  ASSERT_EQ(producer.commit_offset(1), kNoError);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  EXPECT_EQ(producer.retry_count, 0);
  EXPECT_EQ(read_committed(0), Values{"a"});
}

// Bug 4216.
TEST_F(TransactionProofs, LibrdkafkaIsAskedOnceToReconnectAfterATakeover) {
  producer.call_broker(ApiVersionsRequest{"librdkafka", "2.0.2"});
  ASSERT_EQ(producer.write_record(0, "first"), kNoError);
  run_takeover();
  EXPECT_EQ(abort_as_librdkafka(producer), kNotCoordinator);
  EXPECT_EQ(abort_as_librdkafka(producer), kNoError);
}

// Bug 4250.
TEST_F(TransactionProofs, RenewalAfterAnAbortAwaitsNoParticipant) {
  producer.call_broker(ApiVersionsRequest{"librdkafka", "2.0.2"});
  ASSERT_EQ(producer.write_record(0, "aborted"), kNoError);
  const ProduceRequest late_batch = successor.make_batch(0, "late");
  router.held_groups = {get_partition(0)};
  ASSERT_EQ(abort_as_librdkafka(producer), kUnknownProducerId);
  ASSERT_EQ(producer.initialize_producer(/*is_renewal=*/true), kNoError);
  ASSERT_EQ(producer.write_record(1, "a"), kNoError);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(1), Values{"a"});

  // The next registration overtakes the abort.
  router.held_groups.clear();
  ASSERT_EQ(producer.write_record(0, "b"), kNoError);
  EXPECT_EQ(successor.send_once(late_batch), kInvalidProducerEpoch);
  router.release_requests();
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), Values{"b"});
}

// The refusal of that batch is what can block the client's next abort.
TEST_F(TransactionProofs, OldLibrdkafkaNeedsNoRetryAfterAnAbort) {
  producer.call_broker(ApiVersionsRequest{"librdkafka", "1.9.2"});
  ASSERT_EQ(producer.write_record(0, "first"), kNoError);
  ASSERT_EQ(producer.abort_transaction(), kNoError);
  ASSERT_EQ(producer.send_with_retry(producer.make_add(0)), kNoError);
  const KafkaError error = producer.send_once(producer.make_batch(0, "second"));
  expect_known_bug(4216, [&] { EXPECT_EQ(error, kNoError); });
}

TEST(TransactionTraits, DependOnTheReleaseOfTheLibrary) {
  const auto renews_epoch = [](std::string_view name, std::string_view version) {
    return parse_transaction_traits(name, version).renews_epoch_after_abort;
  };
  EXPECT_TRUE(renews_epoch("librdkafka", "2.16.0"));
  EXPECT_TRUE(renews_epoch("karafka", "v1.4.0-rdkafka-ruby-v0.14.0-librdkafka-v2.3.0"));
  EXPECT_FALSE(renews_epoch("librdkafka", "1.9.2"));
  EXPECT_FALSE(renews_epoch("confluent-kafka-python", "2.0.0-rdkafka-1.9.2"));
  EXPECT_FALSE(renews_epoch("librdkafka", ""));
  EXPECT_FALSE(renews_epoch("apache-kafka-java", "4.0.0"));
}

// Bug 4217.
TEST_F(TransactionProofs, RefusalOfFranzGoHasALeaderHintAndItsRepetitionProvesOtherPartitions) {
  producer.call_broker(ApiVersionsRequest{"kgo", "1.22.5"});
  ASSERT_EQ(producer.write_record(0, "first"), kNoError);
  ASSERT_EQ(producer.write_record(1, "first"), kNoError);
  ASSERT_EQ(producer.abort_transaction(), kNoError);
  add_both(producer);
  world.run_for(100ms);
  const ProduceResponse refusal = producer.call_broker(producer.make_batch(0, "a"));
  EXPECT_EQ(get_first_partition(refusal).error, kNotLeaderOrFollower);
  EXPECT_TRUE(get_first_partition(refusal).current_leader);
  EXPECT_FALSE(refusal.node_endpoints.empty());
  EXPECT_EQ(producer.send_once(producer.make_batch(0, "a")), kNoError);
  EXPECT_EQ(producer.send_once(producer.make_batch(1, "b")), kNoError);

  ++session.sequences[1];
  ASSERT_EQ(successor.abort_transaction(), kNoError);
  add_both(successor);
  world.run_for(1s);
  EXPECT_EQ(producer.send_once(producer.make_batch(1, "late")), kNotLeaderOrFollower);
}

TEST_F(TransactionProofs, RefusalOfFranzGoHasALeaderHintAfterATakeover) {
  producer.call_broker(ApiVersionsRequest{"kgo", "1.22.5"});
  run_takeover();
  ASSERT_EQ(producer.write_record(0, "first"), kNoError);
  ASSERT_EQ(producer.abort_transaction(), kNoError);
  add_both(producer);
  const ProduceResponse refusal = producer.call_broker(producer.make_batch(0, "a"));
  ASSERT_NE(get_first_partition(refusal).error, kNoError);
  expect_known_bug(4251, [&] { EXPECT_TRUE(get_first_partition(refusal).current_leader); });
}

// Bug 4218.
TEST_F(TransactionProofs, RepetitionMayHaveAnotherOrderButNoOtherContent) {
  ASSERT_EQ(producer.commit_offset(1), kNoError);
  TxnOffsetCommitRequest commit = successor.make_commit(2);
  auto& partitions = commit.topics[0].partitions;
  partitions.push_back({.index = 1, .offset = 3});
  ASSERT_EQ(successor.send_once(commit), kUnknownTopicOrPartition);
  EXPECT_EQ(successor.send_once(successor.make_commit(2)), kUnknownTopicOrPartition);
  std::ranges::reverse(partitions);
  EXPECT_EQ(successor.send_once(commit), kNoError);

  ASSERT_EQ(successor.send_once(AddPartitionsToTxnRequest{session, {{kTopic, {0, 1}}}}),
            kConcurrentTransactions);
  EXPECT_EQ(successor.send_once(AddPartitionsToTxnRequest{session, {{kTopic, {1, 0}}}}), kNoError);
}

// Bug 4219.
TEST_F(TransactionProofs, HandshakeDuringATransactionProvesANewInstance) {
  const ApiVersionsRequest handshake{"sarama", "dev"};
  ProducerConnection abandoned(*this, session);
  abandoned.call_broker(handshake);
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  world.run_for(1s);
  EXPECT_EQ(abandoned.send_once(abandoned.make_init(false)), kConcurrentTransactions);
  ProducerConnection pipelining(*this, session);
  pipelining.call_broker(handshake);
  EXPECT_EQ(pipelining.call_broker(pipelining.make_init(false), 3).error, kConcurrentTransactions);
  successor.call_broker(handshake);
  EXPECT_EQ(successor.send_once(successor.make_init(false)), kNoError);
  EXPECT_EQ(producer.commit_transaction(), kProducerFenced);
}

// Bug 4220.
TEST_F(TransactionProofs, RegistrationProvesTheOffsetsOfItsConnection) {
  producer.client_id = "kafka-python-producer-1";
  producer.call_broker(ApiVersionsRequest{"kafka-python", "2.3.0"});
  ASSERT_EQ(producer.commit_offset(5), kNoError);
  ASSERT_EQ(producer.abort_transaction(), kNoError);
  ASSERT_EQ(producer.commit_offset(6), kNoError);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  EXPECT_EQ(producer.retry_count, 0);
  world.run_for(5ms);
  EXPECT_EQ(fetch_offset().offset, 6);
}

// Bug 4248.
TEST_F(TransactionProofs, KafkajsGetsThePrimaryAsItsCoordinator) {
  set_coordinator_replicas({NodeId(2), {}, {NodeId(1), NodeId(2)}, {NodeId(1), NodeId(2)}});
  EXPECT_EQ(find_coordinators("kafkajs-", 1), std::set{2});
}

// Bug 4249.
TEST_F(TransactionProofs, KafkaPythonGetsNoCoordinatorThatCannotReachThePrimary) {
  const auto expect_coordinators = [this](const std::set<std::int32_t>& node_ids) {
    EXPECT_EQ(find_coordinators("kafka-python-producer-", 0), node_ids);
    EXPECT_EQ(find_coordinators("kafka-python-producer-", 1), node_ids);
  };
  set_coordinator_replicas({NodeId(1), {}, {NodeId(1), NodeId(2)}, {NodeId(1), NodeId(2)}});
  expect_coordinators({1, 2});
  set_coordinator_replicas({NodeId(1), {}, {NodeId(1), NodeId(2)}, {NodeId(1)}});
  expect_coordinators({1});
}

}  // namespace
}  // namespace vrlog::kafka
