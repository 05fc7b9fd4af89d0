#include <gtest/gtest.h>

#include "test_broker.h"

namespace vrlog::kafka {
namespace {

ProduceRequest make_idempotent(std::int32_t sequence, std::int32_t partition_index = 0) {
  return make_produce(partition_index, "value",
                      {.producer_id = 9, .producer_epoch = 0, .base_sequence = sequence});
}

class Produce : public testing::Test, public TestBroker {
 protected:
  ProducePartitionResponse receive_result() {
    return get_first_partition(client.receive_response<ProduceRequest>());
  }

  ProducePartitionResponse append_batch(const ProduceRequest& request) {
    client.send_request(request);
    return receive_result();
  }

  TestClient client{*this};
};

TEST_F(Produce, ReturnsOffsetsAtEveryVersion) {
  for (ApiVersion version = 3; version <= ProduceRequest::kApi.max_version; ++version) {
    const auto result = get_first_partition(client.call_broker(make_produce(1, "value"), version));
    EXPECT_EQ(result.error, kNoError);
    EXPECT_EQ(result.index, 1);
    EXPECT_EQ(result.base_offset, version - 3);
    EXPECT_EQ(result.log_start_offset, version >= 5 ? 0 : -1);
  }
}

TEST_F(Produce, ReturnsOffsetOfDuplicateThatIsOlderThanTheWindow) {
  for (std::int32_t sequence = 0; sequence < 3000; ++sequence)
    append_batch(make_idempotent(sequence));
  for (const std::int32_t sequence : {0, 1975, 1976, 2994}) {
    const ProducePartitionResponse result = append_batch(make_idempotent(sequence));
    EXPECT_EQ(result.error, kNoError);
    EXPECT_EQ(result.base_offset, sequence);
  }
  EXPECT_EQ(client.get_end_offset(0), 3000);
}

TEST_F(Produce, OverlapsCommitsAndAnswersInOrder) {
  router.held_groups = {get_partition(0)};
  client.send_request(make_produce(0, "held"));
  client.send_request(MetadataRequest{});
  client.send_request(make_produce(1, "committed"));
  world.run_for(10ms);
  EXPECT_EQ(TestClient(*this).get_end_offset(1), 1);
  EXPECT_TRUE(client.frames.empty());

  router.release_requests();
  EXPECT_EQ(receive_result().index, 0);
  EXPECT_EQ(client.receive_response<MetadataRequest>().brokers.size(), 2);
  EXPECT_EQ(receive_result().index, 1);
}

TEST_F(Produce, KeepsResultsOfOneRequestApart) {
  append_batch(make_produce(2, "first"));
  ProduceRequest request = make_produce(0, "value");
  auto& partitions = request.topics[0].partitions;
  partitions.push_back(
      {1, make_produce(1, std::string(2'000'000, 'x')).topics[0].partitions[0].records});
  partitions.push_back({2, partitions[0].records});
  const auto results = client.call_broker(request).topics.at(0).partitions;
  EXPECT_EQ(results.at(0).base_offset, 0);
  EXPECT_EQ(results.at(1).error, kMessageTooLarge);
  EXPECT_EQ(results.at(2).base_offset, 1);
  EXPECT_FALSE(client.wait_until_closed());
}

TEST_F(Produce, LimitsPendingAppendsOfOneConnection) {
  constexpr int kRequestCount = 30'000;
  router.held_groups = {get_partition(0)};
  const ProduceRequest request = make_produce(0, "value");
  for (int index = 0; index < kRequestCount; ++index) client.send_request(request);
  world.run_for(1s);
  EXPECT_LT(router.held_requests.size(), 12'000);
  router.release_requests();
  for (int index = 0; index < kRequestCount; ++index)
    ASSERT_EQ(receive_result().base_offset, index);
  EXPECT_EQ(server->get_statistics().pending_append_size, 0);
}

TEST_F(Produce, RefusesSuccessorsOfUnknownOutcomeWithSameError) {
  router.held_groups = {get_partition(0)};
  client.send_request(make_idempotent(0));
  client.send_request(make_idempotent(1));
  world.run_for(10ms);
  router.fail_requests(vsr::Outcome::kUnknown);
  client.send_request(make_idempotent(2));
  client.send_request(make_idempotent(3));
  for (int sequence = 0; sequence < 4; ++sequence)
    EXPECT_EQ(receive_result().error, kRequestTimedOut);
  EXPECT_EQ(append_batch(make_idempotent(0, 1)).error, kNoError);
  for (int sequence = 0; sequence < 5; ++sequence) {
    EXPECT_EQ(append_batch(make_idempotent(sequence)).base_offset, sequence);
  }
}

TEST_F(Produce, RedirectsWithLeaderHintAndRefusesSuccessor) {
  backend.redirected_groups = {get_partition(0)};
  const ProduceResponse response = client.call_broker(make_idempotent(0));
  EXPECT_EQ(get_first_partition(response).error, kNotLeaderOrFollower);
  EXPECT_EQ(get_first_partition(response).current_leader.value().leader_id, 2);
  EXPECT_EQ(response.node_endpoints.at(0).host, "node-2");

  backend.redirected_groups.clear();
  run_takeover();
  EXPECT_EQ(append_batch(make_idempotent(1)).error, kNotLeaderOrFollower);
  EXPECT_EQ(append_batch(make_idempotent(0)).base_offset, 0);
}

TEST_F(Produce, AcceptsProducerThatRetriedOnAnotherConnection) {
  backend.redirected_groups = {get_partition(0)};
  append_batch(make_idempotent(0));
  backend.redirected_groups.clear();
  TestClient other(*this);
  other.call_broker(make_idempotent(0));
  EXPECT_EQ(append_batch(make_idempotent(2)).error, kNotLeaderOrFollower);
  other.call_broker(make_idempotent(1));
  EXPECT_EQ(append_batch(make_idempotent(2)).base_offset, 2);
  EXPECT_EQ(append_batch(make_idempotent(7)).error, kNotLeaderOrFollower);
  world.run_for(30s);
  EXPECT_EQ(append_batch(make_idempotent(7)).error, kOutOfOrderSequenceNumber);
}

TEST_F(Produce, StoresNothingAfterRetriableRefusalWithoutIdempotence) {
  backend.redirected_groups = {get_partition(0)};
  client.send_request(make_produce(1, "before"));
  client.send_request(make_produce(0, "refused"));
  client.send_request(make_produce(1, "after"));
  EXPECT_EQ(receive_result().error, kNoError);
  EXPECT_EQ(receive_result().error, kNotLeaderOrFollower);
  EXPECT_TRUE(client.wait_until_closed());
  EXPECT_EQ(TestClient(*this).get_end_offset(1), 1);
}

TEST_F(Produce, SendsNoResponseForAcksZeroAndClosesOnError) {
  ProduceRequest request = make_produce(0, "value");
  request.acks = 0;
  client.send_request(request);
  client.skip_response();
  EXPECT_EQ(append_batch(make_produce(0, "value")).base_offset, 1);
  request.topics[0].partitions[0].records = {};
  client.send_request(request);
  EXPECT_TRUE(client.wait_until_closed());
  EXPECT_TRUE(client.frames.empty());
}

TEST_F(Produce, RefusesUnsupportedFeatures) {
  ProduceRequest request = make_produce(0, "value");
  EXPECT_EQ(get_first_partition(client.call_broker(request, 2)).error, kUnsupportedVersion);
  request.transactional_id = "transaction";
  EXPECT_EQ(append_batch(request).error, kTransactionalIdAuthorizationFailed);
  request.acks = 2;
  EXPECT_EQ(append_batch(request).error, kInvalidRequiredAcks);
  EXPECT_EQ(client.get_end_offset(0), 0);
}

TEST_F(Produce, CompletesAppendsOfClosedConnection) {
  router.held_groups = {get_partition(0)};
  client.send_request(make_produce(0, "value"));
  world.run_for(10ms);
  client.stream.reset();
  world.run_for(10ms);
  router.release_requests();
  world.run_for(10ms);
  EXPECT_EQ(server->get_statistics().appended_record_count, 1);
  EXPECT_EQ(server->get_statistics().connection_count, 0);
}

// Each batch decompresses to 100 kB.
ProduceRequest make_compressed(std::size_t batch_count) {
  ProduceRequest request =
      make_produce(0, std::string(100'000, 'x'), {.compression = partition::Compression::kZstd});
  auto& partitions = request.topics[0].partitions;
  partitions = std::vector(batch_count, partitions[0]);
  return request;
}

TEST_F(Produce, DecompressionKeepsOrderAndDelaysNoOtherConnection) {
  client.send_request(make_compressed(300));
  client.send_request(make_produce(0, "last"));
  ASSERT_TRUE(world.run_until([&] { return server->get_statistics().request_count > 0; }));
  TestClient other(*this);
  EXPECT_EQ(get_first_partition(other.call_broker(make_compressed(1))).base_offset, 0);
  run_takeover();
  EXPECT_EQ(previous_server->get_statistics().incomplete_input_size, 0);
  EXPECT_EQ(receive_result().base_offset, 1);
  EXPECT_EQ(receive_result().base_offset, 301);
  EXPECT_EQ(server->get_statistics().appended_batch_count, 301);
}

TEST(Decompression, TimeoutClosesConnectionAndStoresNothing) {
  TestBroker broker({.incomplete_request_timeout = 100ms});
  TestClient client(broker);
  client.send_request(make_compressed(40'000));
  EXPECT_TRUE(client.wait_until_closed(3s));
  EXPECT_EQ(broker.server->get_statistics().incomplete_input_size, 0);
  EXPECT_EQ(TestClient(broker).get_end_offset(0), 0);
}

TEST_F(Produce, ReportsEachCompressedBatchOfMixedRequest) {
  ProduceRequest request = make_compressed(5);
  auto& partitions = request.topics[0].partitions;
  partitions[0].index = kPartitionCount;
  partitions[1] = get_first_partition(make_produce(0, "plain"));
  partitions[2] = get_first_partition(make_produce(0, "small", {partition::Compression::kGzip}));
  partitions[4].records = partitions[4].records.slice(0, partitions[4].records.size() - 1);
  // A retriable refusal of a batch without a producer ID refuses all later ones.
  std::ranges::rotate(partitions, partitions.begin() + 1);
  std::vector<KafkaError> errors;
  const ProduceResponse response = client.call_broker(request);
  for (const auto& result : response.topics.at(0).partitions) errors.push_back(result.error);
  EXPECT_EQ(errors,
            (std::vector{kNoError, kNoError, kNoError, kCorruptMessage, kUnknownTopicOrPartition}));
}

TEST_F(Produce, MovesConnectionOnlyAfterItsAppends) {
  router.held_groups = {get_partition(0)};
  client.send_request(make_produce(0, "first"));
  world.run_for(10ms);
  start_move();
  client.send_request(make_produce(0, "second"));
  world.run_for(10ms);
  EXPECT_EQ(server->get_statistics().connection_count, 0);
  EXPECT_EQ(router.held_requests.size(), 1);

  router.release_requests();
  EXPECT_EQ(receive_result().base_offset, 0);
  EXPECT_EQ(receive_result().base_offset, 1);
  EXPECT_EQ(previous_server->get_statistics().connection_count, 0);
  EXPECT_EQ(server->get_statistics().appended_batch_count, 1);
}

TEST_F(Produce, ContinuesConnectionAfterCancelledMove) {
  append_batch(make_produce(0, "first"));
  start_move();
  previous_server->cancel_detaching();
  EXPECT_EQ(append_batch(make_produce(0, "second")).base_offset, 1);
  EXPECT_EQ(previous_server->get_statistics().appended_batch_count, 2);
}

TEST_F(Produce, MovesFractionOfConnections) {
  append_batch(make_produce(0, "value"));
  std::deque<TestClient> other_clients;
  while (other_clients.size() < 39)
    other_clients.emplace_back(*this).call_broker(make_produce(0, "value"));
  start_move(0.26);
  world.run_for(10ms);
  EXPECT_EQ(previous_server->get_statistics().connection_count, 30);
  EXPECT_EQ(server->get_statistics().connection_count, 10);
}

TEST_F(Produce, RefusesSuccessorOfRefusedBatchAfterMove) {
  router.held_groups = {get_partition(0)};
  client.send_request(make_idempotent(0));
  world.run_for(10ms);
  start_move();
  client.send_request(make_idempotent(1));
  router.fail_requests(vsr::Outcome::kUnknown);
  EXPECT_EQ(receive_result().error, kRequestTimedOut);
  EXPECT_EQ(receive_result().error, kRequestTimedOut);
  EXPECT_EQ(server->get_statistics().refused_batch_count, 1);
}

TEST_F(Produce, ExportsConnectionOnlyAfterItsAppends) {
  router.held_groups = {get_partition(0)};
  client.send_request(make_produce(0, "first"));
  world.run_for(10ms);
  bool is_done = false;
  start_takeover(is_done);
  client.send_request(make_produce(0, "second"));
  world.run_for(10ms);
  EXPECT_FALSE(is_done);
  EXPECT_EQ(router.held_requests.size(), 1);

  router.release_requests();
  EXPECT_EQ(receive_result().base_offset, 0);
  EXPECT_EQ(receive_result().base_offset, 1);
  EXPECT_TRUE(is_done);
  EXPECT_EQ(server->get_statistics().appended_batch_count, 1);
}

}  // namespace
}  // namespace vrlog::kafka
