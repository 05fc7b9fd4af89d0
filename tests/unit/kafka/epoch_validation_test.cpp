#include <gtest/gtest.h>

#include "kafka/connection/validation_tracker.h"
#include "test_broker.h"

namespace vrlog::kafka {
namespace {

constexpr ApiVersion kLibrdkafkaVersion = 2;

// Epochs 10 and 20 have one record each, and the primary has epoch 30.
class EpochValidation : public testing::Test, public TestBroker {
 protected:
  EpochValidation() {
    for (const std::int32_t epoch : {10, 20}) {
      start_epoch(epoch);
      producer.call_broker(make_produce(0, "value"));
    }
    start_epoch(30);
    consumer.call_broker(
        ApiVersionsRequest{.software_name = "librdkafka", .software_version = "2"});
  }

  void start_epoch(std::int32_t epoch) {
    router.start_leader_epoch(get_partition(0), LeaderEpoch(epoch));
  }

  EpochEndOffset validate_epoch(std::int32_t epoch, std::int32_t current_epoch = 30,
                                ApiVersion version = kLibrdkafkaVersion) {
    const OffsetForLeaderEpochRequest request{
        .topics = {{kTopic, {{.current_leader_epoch = current_epoch, .leader_epoch = epoch}}}}};
    return get_first_partition(consumer.call_broker(request, version));
  }

  void fetch_at_epoch(std::int32_t epoch) {
    consumer.call_broker(
        FetchRequest{.topics = {{.name = kTopic, .partitions = {{.current_leader_epoch = epoch}}}}},
        12);
  }

  TestClient producer{*this};
  TestClient consumer{*this};
};

FetchRequest make_stale_long_poll() {
  return {.max_wait_ms = 5000,
          .topics = {{.name = kTopic, .partitions = {{.current_leader_epoch = 20}, {.index = 1}}}}};
}

TEST_F(EpochValidation, FetchIsFencedOnceItsErrorCanNameTheNewLeader) {
  FetchRequest request = make_stale_long_poll();
  request.topics[0].topic_id = {7, kFirstUserTopic.value};
  consumer.send_request(request, 16);
  world.run_for(100ms);
  EXPECT_TRUE(consumer.frames.empty());
  backend.partitions[get_partition(0)] = {NodeId(2), LeaderEpoch(30)};
  world.run_for(10ms);
  ASSERT_FALSE(consumer.frames.empty());
  const auto result = get_first_partition(consumer.receive_response<FetchRequest>(16));
  EXPECT_EQ(result.error, kFencedLeaderEpoch);
  ASSERT_TRUE(result.current_leader);
  EXPECT_TRUE(result.records.empty());
}

// Bug 4270. The client would otherwise ask any node, whose metadata can be older.
TEST_F(EpochValidation, FencedFetchNamesTheLeaderOfMetadataWithTheNewEpoch) {
  FetchRequest request = make_stale_long_poll();
  request.topics[0].topic_id = {7, kFirstUserTopic.value};
  for (const auto& [leader, upgrading_leader, expected_leader_id] :
       {std::tuple<NodeId, std::optional<NodeId>, int>(NodeId(1), std::nullopt, 1),
        {NodeId(2), NodeId(1), 1},
        {NodeId(2), std::nullopt, 2}}) {
    backend.partitions[get_partition(0)] = {
        .leader = leader, .leader_epoch = LeaderEpoch(30), .upgrading_leader = upgrading_leader};
    const FetchResponse response = consumer.call_broker(request, 16);
    const auto& result = response.topics.at(0).partitions.at(0);
    EXPECT_EQ(result.error, kFencedLeaderEpoch);
    ASSERT_TRUE(result.current_leader);
    EXPECT_EQ(result.current_leader->leader_id, expected_leader_id);
    EXPECT_EQ(result.current_leader->leader_epoch, 30);
    EXPECT_EQ(response.node_endpoints.at(0).node_id, expected_leader_id);
  }
}

// Bug 4237.
TEST_F(EpochValidation, FetchNamesNoLeaderWithoutItsAddress) {
  backend.partitions[get_partition(0)] = {NodeId(2), LeaderEpoch(30)};
  const auto result = get_first_partition(consumer.call_broker(make_stale_long_poll(), 12));
  EXPECT_EQ(result.error, kFencedLeaderEpoch);
  EXPECT_FALSE(result.current_leader);
}

TEST_F(EpochValidation, UnknownLeaderDelaysNoOtherPartitionAndTheErrorBriefly) {
  producer.call_broker(make_produce(1, "value"));
  for (const KafkaError expected_error : {kNoError, kFencedLeaderEpoch}) {
    const FetchResponse response = consumer.call_broker(make_stale_long_poll(), 12);
    EXPECT_EQ(get_first_partition(response).error, expected_error);
    EXPECT_TRUE(get_first_partition(response).records.empty());
    EXPECT_FALSE(response.topics.at(0).partitions.at(1).records.empty());
    world.run_for(500ms);
  }
}

TEST_F(EpochValidation, AnswersAtOnceWithoutIntermediateRecords) {
  EXPECT_EQ(validate_epoch(20).end_offset, 2);
  start_epoch(40);
  EXPECT_EQ(validate_epoch(20, 40).end_offset, 2);
  fetch_at_epoch(40);
  EXPECT_EQ(validate_epoch(10, 40).end_offset, 1);
}

TEST_F(EpochValidation, RefusesOnceInEachEpochIfPositionCanHaveMoved) {
  for (const std::int32_t current_epoch : {30, 40}) {
    start_epoch(current_epoch);
    const EpochEndOffset refusal = validate_epoch(10, current_epoch);
    EXPECT_EQ(refusal.error, kFencedLeaderEpoch);
    EXPECT_EQ(refusal.end_offset, -1);
    EXPECT_EQ(validate_epoch(10, current_epoch).end_offset, 1);
    world.run_for(1s);
    EXPECT_EQ(validate_epoch(10, current_epoch).end_offset, 1);
  }
}

TEST_F(EpochValidation, RefusesQueryThatFollowsFetchAtItsCurrentEpoch) {
  fetch_at_epoch(30);
  EXPECT_EQ(validate_epoch(20).error, kFencedLeaderEpoch);
  EXPECT_EQ(validate_epoch(20).end_offset, 2);
}

TEST_F(EpochValidation, RefusesBoundedNumberOfRetriesByClientTimer) {
  for (int count = 0; count < ValidationTracker::kMaxRefusalCount; ++count) {
    EXPECT_EQ(validate_epoch(10).error, kFencedLeaderEpoch);
    world.run_for(ValidationTracker::kClientRetryDelay);
  }
  EXPECT_EQ(validate_epoch(10).end_offset, 1);
}

TEST_F(EpochValidation, AnswersLateQueryAboutNewPosition) {
  EXPECT_EQ(validate_epoch(10).error, kFencedLeaderEpoch);
  world.run_for(1s);
  EXPECT_EQ(validate_epoch(15).end_offset, 1);
}

TEST_F(EpochValidation, AnswersOtherClientsAtOnce) {
  EXPECT_EQ(validate_epoch(10, 30, OffsetForLeaderEpochRequest::kApi.max_version).end_offset, 1);
}

}  // namespace
}  // namespace vrlog::kafka
