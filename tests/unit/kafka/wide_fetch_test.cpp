#include <gmock/gmock.h>

#include "storage/segment/segment_file.h"
#include "test_broker.h"

namespace vrlog::kafka {
namespace {

constexpr std::int32_t kWidePartitionCount = 1000;

// One consumer of all partitions of a wide topic.
class WideFetch : public testing::Test, public TestBroker {
 protected:
  WideFetch() {
    backend.topics.at(0).partition_count = kWidePartitionCount;
    for (std::int32_t index = 0; index < kWidePartitionCount; ++index)
      request.topics[0].partitions.push_back({.index = index});
  }

  void append_to_each_partition(std::size_t value_size) {
    for (std::int32_t index = 0; index < kWidePartitionCount; ++index)
      producer.send_request(make_produce(index, std::string(value_size, 'x')));
    for (std::int32_t index = 0; index < kWidePartitionCount; ++index)
      producer.receive_response<ProduceRequest>();
    router.submission_times.clear();
  }

  // Sends request, advances its offsets, and returns the number of records.
  std::int64_t fetch_records() {
    response = consumer.call_broker(request);
    std::int64_t count = 0;
    for (const FetchPartitionResponse& result : response.topics.at(0).partitions) {
      EXPECT_EQ(result.error, kNoError);
      if (result.records.empty()) continue;
      std::int64_t& offset = request.topics[0].partitions.at(result.index).fetch_offset;
      const std::int64_t end_offset = storage::find_end_offset(result.records).value;
      count += end_offset - std::exchange(offset, end_offset);
    }
    return count;
  }

  // Returns the most requests that the router has received within window.
  std::ptrdiff_t measure_largest_burst(Duration window = {}) const {
    const std::vector<MonotonicTime>& times = router.submission_times;
    std::ptrdiff_t count = 0;
    for (auto first = times.begin(); first != times.end(); ++first)
      count = std::max(count, std::upper_bound(first, times.end(), *first + window) - first);
    return count;
  }

  TestClient producer{*this};
  TestClient consumer{*this};
  FetchRequest request{.max_wait_ms = 100, .topics = {{kTopic, {7, kFirstUserTopic.value}}}};
  FetchResponse response;
};

TEST_F(WideFetch, SpreadsQueriesAndWaitsOverIterations) {
  EXPECT_EQ(fetch_records(), 0);
  EXPECT_EQ(router.submission_times.size(), 2 * kWidePartitionCount);
  EXPECT_LE(measure_largest_burst(), 256);
}

TEST_F(WideFetch, SpreadsReadsOverIterations) {
  append_to_each_partition(10);
  request.max_wait_ms = 0;
  EXPECT_EQ(fetch_records(), kWidePartitionCount);
  EXPECT_LE(measure_largest_burst(), 256);
}

TEST_F(WideFetch, SpreadsOffsetLookupsOverIterations) {
  append_to_each_partition(10);
  ListOffsetsRequest lookup{.topics = {{kTopic}}};
  for (std::int32_t index = 0; index < kWidePartitionCount; ++index)
    lookup.topics[0].partitions.push_back({index});
  const auto results = consumer.call_broker(lookup).topics.at(0).partitions;
  ASSERT_EQ(results.size(), kWidePartitionCount);
  EXPECT_THAT(results, testing::Each(testing::Field(&ListOffsetsPartitionResponse::offset, 1)));
  EXPECT_LE(measure_largest_burst(), 256);
}

TEST_F(WideFetch, FirstFetchFollowsThePaceOfItsPrimaries) {
  for (std::int32_t index = 0; index < kWidePartitionCount; ++index)
    router.reply_delays[get_partition(index)] = 8ms;
  request.max_wait_ms = 0;
  fetch_records();
  EXPECT_LE(measure_largest_burst(7ms), 64);
}

TEST_F(WideFetch, FirstFetchPausesAfterASlowBurst) {
  for (std::int32_t index = 0; index < kWidePartitionCount; ++index)
    router.reply_delays[get_partition(index)] = 4ms;
  request.max_wait_ms = 0;
  fetch_records();
  EXPECT_EQ(measure_largest_burst(6ms), 32);
}

TEST_F(WideFetch, ChangedPartitionsAreNotLimitedByTheRoundTrip) {
  fetch_records();
  append_to_each_partition(10);
  world.run_for(1s);
  for (std::int32_t index = 0; index < kWidePartitionCount; ++index)
    router.reply_delays[get_partition(index)] = 8ms;
  router.submission_times.clear();
  consumer.send_request(request);
  world.run_for(15ms);
  EXPECT_GE(router.submission_times.size(), kWidePartitionCount);
}

TEST_F(WideFetch, WaitsOfIdlePartitionsExpireAtDifferentTimes) {
  fetch_records();
  router.submission_times.clear();
  for (int count = 0; count < 250; ++count) EXPECT_EQ(fetch_records(), 0);
  EXPECT_GE(router.submission_times.size(), 2 * kWidePartitionCount);
  EXPECT_LE(measure_largest_burst(50ms), 256);
}

TEST_F(WideFetch, ServesPartitionAfterHundredsThatDoNotAnswer) {
  append_to_each_partition(10);
  for (std::int32_t index = 0; index < kWidePartitionCount - 1; ++index)
    router.held_groups.insert(get_partition(index));
  consumer.send_request(request);
  world.run_for(1100ms);
  ASSERT_FALSE(consumer.frames.empty());
  const auto results = consumer.receive_response<FetchRequest>().topics.at(0).partitions;
  EXPECT_EQ(results.front().error, kNotLeaderOrFollower);
  EXPECT_FALSE(results.back().records.empty());
}

// The query that follows an expiry is in flight when the records of another partition arrive.
TEST_F(WideFetch, ExpiringWaitsCauseNoErrorOnASlowLink) {
  for (std::int32_t index = 0; index < kWidePartitionCount; ++index)
    router.reply_delays[get_partition(index)] = 50ms;
  request.max_wait_ms = 3000;
  fetch_records();
  for (std::int32_t index = 0; index < 10; ++index) {
    consumer.send_request(request);
    world.run_for(2s);
    producer.call_broker(make_produce(index, "value"));
    world.run_for(200ms);
    ASSERT_FALSE(consumer.frames.empty());
    const auto results = consumer.receive_response<FetchRequest>().topics.at(0).partitions;
    EXPECT_THAT(results, testing::Each(testing::Field(&FetchPartitionResponse::error, kNoError)));
    EXPECT_FALSE(results.at(index).records.empty());
    request.topics[0].partitions[index].fetch_offset = 1;
  }
}

TEST_F(WideFetch, ReplayQueriesOnlyThePartitionsThatFitInTheResponse) {
  append_to_each_partition(1000);
  request.max_bytes = 20'000;
  for (std::int64_t count = 0; count < kWidePartitionCount;) {
    const std::int64_t added_count = fetch_records();
    ASSERT_GT(added_count, 0);
    count += added_count;
    for (const FetchPartitionResponse& result : response.topics.at(0).partitions)
      ASSERT_EQ(result.high_watermark, 1);
  }
  EXPECT_LE(router.submission_times.size(), 8 * kWidePartitionCount);
}

TEST_F(WideFetch, ReportsAppendAndNewEpochOfPartitionThatWaitsForItsTurn) {
  constexpr std::int32_t kLastIndex = kWidePartitionCount - 1;
  append_to_each_partition(1000);
  request.max_bytes = 20'000;
  fetch_records();
  producer.call_broker(make_produce(kLastIndex, "value"));
  world.run_for(1ms);
  fetch_records();
  EXPECT_EQ(response.topics.at(0).partitions.at(kLastIndex).high_watermark, 2);
  request.topics[0].partitions[kLastIndex].current_leader_epoch = 0;
  EXPECT_EQ(consumer.call_broker(request).topics.at(0).partitions.at(kLastIndex).error,
            kFencedLeaderEpoch);
}

TEST_F(WideFetch, ReplayPassesFirstPartitionsOnceTheyStopAnswering) {
  append_to_each_partition(1000);
  request.max_bytes = 20'000;
  fetch_records();
  for (std::int32_t index = 0; index < 500; ++index)
    router.held_groups.insert(get_partition(index));
  const MonotonicTime start = loop.get_monotonic_time();
  while (fetch_records() == 0) ASSERT_LT(loop.get_monotonic_time() - start, 1s);
}

}  // namespace
}  // namespace vrlog::kafka
