#include <gmock/gmock.h>

#include "test_broker.h"

namespace vrlog::kafka {
namespace {

using testing::ElementsAre;

constexpr std::size_t kOutputBudget = std::size_t{4} << 20U;
constexpr int kStalledFetchCount = 20;

FetchRequest make_fetch(std::int32_t max_wait_ms) {
  return {.max_wait_ms = max_wait_ms,
          .topics = {{kTopic, {7, kFirstUserTopic.value}, {{0}, {1}, {2}, {3}}}}};
}

std::vector<std::string> get_values(const FetchResponse& response) {
  std::vector<std::string> values;
  for (const FetchPartitionResponse& result : response.topics.at(0).partitions) {
    EXPECT_EQ(result.error, kNoError);
    EXPECT_TRUE(partition::for_each_record(result.records, [&](const partition::Record& record) {
      values.emplace_back(*record.value);
    }));
  }
  return values;
}

class Fetch : public testing::Test, public TestBroker {
 protected:
  Fetch() : TestBroker({.output_budget = kOutputBudget}) {}

  // Leaves a wait at offset 0 of each partition.
  void start_waits() {
    EXPECT_THAT(get_values(consumer.call_broker(make_fetch(10))), ElementsAre());
  }

  void add_stalled_clients(int client_count) {
    for (int index = 0; index < client_count; ++index) {
      TestClient& client = stalled_clients.emplace_back(*this);
      client.stream->set_input_paused(true);
      for (int count = 0; count < kStalledFetchCount; ++count) client.send_request(make_fetch(0));
    }
  }

  // In simulated time.
  Duration measure_longest_fetch() {
    Duration longest_duration{};
    for (int count = 0; count < 30; ++count) {
      world.run_for(20ms);
      const MonotonicTime start = loop.get_monotonic_time();
      EXPECT_FALSE(get_values(consumer.call_broker(make_fetch(0))).empty());
      longest_duration = std::max(longest_duration, loop.get_monotonic_time() - start);
    }
    return longest_duration;
  }

  TestClient producer{*this};
  TestClient consumer{*this};
  std::deque<TestClient> stalled_clients;
};

TEST_F(Fetch, ReturnsRecordsOfAllPartitionsAtEveryVersion) {
  const std::string large_value(100'000, 'x');
  producer.call_broker(make_produce(1, large_value));
  producer.call_broker(make_produce(3, "small"));
  for (ApiVersion version = 4; version <= FetchRequest::kApi.max_version; ++version) {
    const FetchResponse response = consumer.call_broker(make_fetch(1000), version);
    EXPECT_THAT(get_values(response), ElementsAre(large_value, "small"));
    EXPECT_EQ(response.topics[0].partitions[0].high_watermark, 0);
    EXPECT_EQ(response.topics[0].partitions[1].last_stable_offset, 1);
  }
}

TEST_F(Fetch, WaitsUntilMaxWait) {
  const MonotonicTime start = loop.get_monotonic_time();
  EXPECT_THAT(get_values(consumer.call_broker(make_fetch(300))), ElementsAre());
  EXPECT_NEAR((loop.get_monotonic_time() - start) / 1ms, 305, 5);
}

TEST_F(Fetch, WaitsForMinBytesAcrossPartitions) {
  FetchRequest request = make_fetch(30'000);
  request.min_bytes = 200;
  consumer.send_request(request);
  for (const std::int32_t index : {2, 2, 3}) {
    world.run_for(100ms);
    EXPECT_TRUE(consumer.frames.empty());
    producer.call_broker(make_produce(index, "value"));
  }
  world.run_for(5ms);
  ASSERT_FALSE(consumer.frames.empty());
  EXPECT_EQ(get_values(consumer.receive_response<FetchRequest>()).size(), 3);
}

TEST_F(Fetch, ReturnsOnlyFirstBatchAboveMaxBytes) {
  producer.call_broker(make_produce(1, "first"));
  producer.call_broker(make_produce(2, "second"));
  FetchRequest request = make_fetch(1000);
  request.max_bytes = 10;
  EXPECT_THAT(get_values(consumer.call_broker(request)), ElementsAre("first"));
}

TEST_F(Fetch, IsNotDelayedByPartitionWithoutPrimary) {
  router.held_groups = {get_partition(0)};
  consumer.send_request(make_fetch(100));
  world.run_for(1s);
  producer.call_broker(make_produce(1, "value"));
  world.run_for(5ms);
  ASSERT_FALSE(consumer.frames.empty());
  FetchResponse response = consumer.receive_response<FetchRequest>();
  auto& results = response.topics.at(0).partitions;
  EXPECT_EQ(results.at(0).error, kNotLeaderOrFollower);
  results.erase(results.begin());
  EXPECT_THAT(get_values(response), ElementsAre("value"));
}

TEST_F(Fetch, ReportsRecentOffsetsOfLatePartitionAndThenAnError) {
  for (const std::int32_t index : {0, 1}) producer.call_broker(make_produce(index, "value"));
  consumer.call_broker(make_fetch(100));
  router.held_groups = {get_partition(0)};
  for (const auto& expected : {std::pair(kNoError, 1L), std::pair(kNotLeaderOrFollower, -1L)}) {
    consumer.send_request(make_fetch(100));
    world.run_for(50ms);
    ASSERT_FALSE(consumer.frames.empty());
    const auto result = get_first_partition(consumer.receive_response<FetchRequest>());
    EXPECT_EQ(std::pair(result.error, result.high_watermark), expected);
    world.run_for(10s);
  }
}

TEST_F(Fetch, ServesStaleLeaderEpochAndReportsErrors) {
  FetchRequest request = make_fetch(30'000);
  auto& queries = request.topics[0].partitions;
  queries[0].current_leader_epoch = 0;
  queries[1].current_leader_epoch = 9;
  queries[2].fetch_offset = 5;
  queries.push_back({.index = -1});
  backend.redirected_groups = {get_partition(3)};
  const auto results = consumer.call_broker(request).topics.at(0).partitions;
  EXPECT_EQ(results.at(0).error, kNoError);
  EXPECT_EQ(results.at(1).error, kUnknownLeaderEpoch);
  EXPECT_EQ(results.at(2).error, kOffsetOutOfRange);
  EXPECT_EQ(results.at(3).current_leader.value().leader_id, 2);
  EXPECT_EQ(results.at(4).error, kUnknownTopicOrPartition);
}

TEST_F(Fetch, SubmitsNoRequestForUnchangedPartitions) {
  producer.call_broker(make_produce(1, "value"));
  FetchRequest request = make_fetch(100);
  EXPECT_THAT(get_values(consumer.call_broker(request)), ElementsAre("value"));
  router.held_groups = {get_partition(0), get_partition(1), get_partition(2), get_partition(3)};
  request.topics[0].partitions[1].fetch_offset = 1;
  const FetchResponse response = consumer.call_broker(request);
  EXPECT_THAT(get_values(response), ElementsAre());
  EXPECT_EQ(response.topics[0].partitions[0].high_watermark, 0);
  EXPECT_EQ(response.topics[0].partitions[1].high_watermark, 1);
  EXPECT_EQ(response.topics[0].partitions[1].log_start_offset, 0);
  EXPECT_TRUE(router.held_requests.empty());
}

TEST_F(Fetch, DeliversBeforeAndAfterExpiryOfAdoptedWait) {
  FetchRequest request = make_fetch(30'000);
  start_waits();
  for (const auto& [index, delay] : {std::pair(0, 1s), std::pair(1, 15s)}) {
    consumer.send_request(request);
    world.run_for(delay);
    EXPECT_TRUE(consumer.frames.empty());
    producer.call_broker(make_produce(index, "value"));
    world.run_for(5ms);
    ASSERT_FALSE(consumer.frames.empty());
    EXPECT_THAT(get_values(consumer.receive_response<FetchRequest>()), ElementsAre("value"));
    request.topics[0].partitions[index].fetch_offset = 1;
  }
}

TEST_F(Fetch, ReturnsRecordsAppendedBetweenRequestsAndAfterSeek) {
  start_waits();
  producer.call_broker(make_produce(2, "first"));
  producer.call_broker(make_produce(2, "second"));
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(get_values(consumer.call_broker(make_fetch(100))), ElementsAre("first", "second"));
  }
}

TEST_F(Fetch, IgnoresWaitOfPartitionThatIsNoLongerRequested) {
  start_waits();
  FetchRequest request = make_fetch(1000);
  request.topics[0].partitions = {{3}};
  consumer.send_request(request);
  world.run_for(10ms);
  producer.call_broker(make_produce(0, "omitted"));
  producer.call_broker(make_produce(3, "requested"));
  EXPECT_THAT(get_values(consumer.receive_response<FetchRequest>()), ElementsAre("requested"));
}

TEST_F(Fetch, AppliesCurrentSizeLimitToAdoptedWait) {
  producer.call_broker(make_produce(0, "first"));
  FetchRequest request = make_fetch(1000);
  request.topics[0].partitions = {{.fetch_offset = 1}};
  consumer.send_request(request);
  world.run_for(10ms);
  producer.call_broker(make_produce(0, "second"));
  EXPECT_THAT(get_values(consumer.receive_response<FetchRequest>()), ElementsAre("second"));
  request.topics[0].partitions = {{.fetch_offset = 2, .max_bytes = 10}};
  consumer.send_request(request);
  world.run_for(10ms);
  // Both batches commit in one event-loop iteration, so the wait returns both.
  router.held_groups = {get_partition(0)};
  producer.send_request(make_produce(0, "third"));
  producer.send_request(make_produce(0, "fourth"));
  world.run_for(10ms);
  router.release_requests();
  EXPECT_THAT(get_values(consumer.receive_response<FetchRequest>()), ElementsAre("third"));
}

TEST_F(Fetch, ReportsUnknownLeaderEpochDespiteWait) {
  start_waits();
  FetchRequest request = make_fetch(100);
  request.topics[0].partitions[0].current_leader_epoch = 9;
  EXPECT_EQ(get_first_partition(consumer.call_broker(request)).error, kUnknownLeaderEpoch);
}

TEST_F(Fetch, ContinuesWaitAfterTakeover) {
  consumer.send_request(make_fetch(30'000));
  consumer.send_request(MetadataRequest{});
  world.run_for(10ms);
  run_takeover();
  producer.call_broker(make_produce(0, "value"));
  EXPECT_THAT(get_values(consumer.receive_response<FetchRequest>()), ElementsAre("value"));
  EXPECT_EQ(consumer.receive_response<MetadataRequest>().topics.size(), 1);
}

TEST_F(Fetch, BoundsMemoryOfConsumersThatStopReading) {
  producer.call_broker(make_produce(0, std::string(1'000'000, 'x')));
  add_stalled_clients(12);
  EXPECT_FALSE(world.run_until(
      [&] { return server->get_statistics().output_size > kOutputBudget + 1'100'000; }, 3s));
  EXPECT_EQ(get_values(consumer.call_broker(make_fetch(0))).size(), 1);
  world.run_for(11min);
  EXPECT_EQ(server->get_statistics().output_size, 0);
  EXPECT_EQ(server->get_statistics().connection_count, 2);
}

class FetchWithLowBudget : public Fetch {
 protected:
  static constexpr int kClientCount = 101;

  // The responses of the first three clients take more than half of the budget.
  FetchWithLowBudget() {
    for (int count = 0; count < 100; ++count) {
      producer.call_broker(make_produce(0, std::string(30'000, 'x')));
    }
    for (int count = 0; count < kClientCount; ++count) {
      add_stalled_clients(1);
      world.run_for(5ms);
    }
  }
};

TEST_F(FetchWithLowBudget, StalledConsumersDelayNoOtherAndCanResume) {
  EXPECT_LT(measure_longest_fetch(), 20ms);
  world.run_for(1min);
  TestClient& client = stalled_clients.back();
  client.stream->set_input_paused(false);
  for (int count = 0; count < kStalledFetchCount; ++count) {
    EXPECT_FALSE(get_values(client.receive_response<FetchRequest>()).empty());
  }
}

TEST_F(FetchWithLowBudget, ClosesStalledConsumersThatHoldNoMemoryAfterTenMinutes) {
  world.run_for(9min);
  EXPECT_LE(server->get_statistics().output_size, kOutputBudget / 2);
  EXPECT_EQ(server->get_statistics().connection_count, 2 + kClientCount - 1);
  world.run_for(2min);
  EXPECT_EQ(server->get_statistics().connection_count, 2);
}

TEST_F(Fetch, ClosesStalledConsumersOfLargeBatchesOnceAnotherWaits) {
  producer.call_broker(make_produce(0, std::string(1'000'000, 'x')));
  add_stalled_clients(4);
  EXPECT_LT(measure_longest_fetch(), 20ms);
  EXPECT_EQ(server->get_statistics().aborted_connection_count, 0);
  add_stalled_clients(4);
  EXPECT_LT(measure_longest_fetch(), 600ms);
  EXPECT_GT(server->get_statistics().aborted_connection_count, 0);
}

TEST_F(Fetch, SmallResponseDoesNotWaitForBudget) {
  const FetchRequest request{.topics = {{kTopic, {7, kFirstUserTopic.value}, {{1}}}}};
  producer.call_broker(make_produce(1, "small"));
  consumer.call_broker(request);
  producer.call_broker(make_produce(0, std::string(1'000'000, 'x')));
  add_stalled_clients(16);
  world.run_for(100ms);
  ASSERT_GE(server->get_statistics().output_size, kOutputBudget);
  const MonotonicTime start_time = loop.get_monotonic_time();
  EXPECT_THAT(get_values(consumer.call_broker(request)), ElementsAre("small"));
  EXPECT_LT(loop.get_monotonic_time() - start_time, 20ms);
}

TEST_F(Fetch, KeepsSlowConsumersWhileAnotherWaits) {
  producer.call_broker(make_produce(0, std::string(1'000'000, 'x')));
  add_stalled_clients(16);
  for (int count = 0; count < 20; ++count) {
    world.run_for(200ms);
    for (TestClient& client : stalled_clients) client.stream->set_input_paused(false);
    // Each client reads once, in a task that precedes this one.
    bool have_clients_read = false;
    loop.post_task([&] { have_clients_read = true; });
    ASSERT_TRUE(world.run_until([&] { return have_clients_read; }));
    for (TestClient& client : stalled_clients) client.stream->set_input_paused(true);
  }
  EXPECT_GT(server->get_statistics().output_size, 0);
  EXPECT_EQ(server->get_statistics().aborted_connection_count, 0);
}

TEST_F(Fetch, AnswersOffsetQueries) {
  producer.call_broker(make_produce(0, "value"));
  const ListOffsetsRequest by_time{.topics = {{kTopic, {{.timestamp = 900}}}}};
  EXPECT_EQ(get_first_partition(consumer.call_broker(by_time)).timestamp, 1000);
  const OffsetForLeaderEpochRequest by_epoch{.topics = {{kTopic, {{.leader_epoch = 1}}}}};
  EXPECT_EQ(get_first_partition(consumer.call_broker(by_epoch)).end_offset, 1);
}

}  // namespace
}  // namespace vrlog::kafka
