#include <gmock/gmock.h>

#include "test_broker.h"

namespace vrlog::kafka {
namespace {

using testing::ElementsAre;
using testing::Gt;

class FetchFairness : public testing::Test, public TestBroker {
 protected:
  static FetchRequest make_fetch(std::int32_t partition_count, std::int32_t max_bytes) {
    FetchRequest request{.max_wait_ms = 500,
                         .max_bytes = max_bytes,
                         .topics = {{kTopic, {7, kFirstUserTopic.value}}}};
    for (std::int32_t index = 0; index < partition_count; ++index) {
      request.topics[0].partitions.push_back({index});
    }
    return request;
  }

  void append_record(std::int32_t partition_index, std::size_t size) {
    producer.call_broker(make_produce(partition_index, std::string(size, 'x')));
  }

  std::vector<std::size_t> receive_sizes() {
    const FetchResponse response = consumer.receive_response<FetchRequest>();
    std::vector<std::size_t> sizes;
    for (const auto& result : response.topics.at(0).partitions) {
      sizes.push_back(result.records.size());
    }
    return sizes;
  }

  std::vector<std::size_t> fetch_sizes(const FetchRequest& request) {
    consumer.send_request(request);
    return receive_sizes();
  }

  TestClient producer{*this};
  TestClient consumer{*this};
};

TEST_F(FetchFairness, ServesOversizedBatchOfFirstPartitionThatRepliesLast) {
  append_record(0, 1'000'000);
  append_record(1, 100);
  router.reply_delays[get_partition(0)] = 5ms;
  EXPECT_THAT(fetch_sizes(make_fetch(2, 512 * 1024)), ElementsAre(Gt(1'000'000), 0));
}

TEST_F(FetchFairness, ServesFirstPartitionAfterWaitOfAnotherHasReturnedRecords) {
  FetchRequest request = make_fetch(2, 512 * 1024);
  EXPECT_THAT(fetch_sizes(request), ElementsAre(0, 0));
  append_record(0, 1'000'000);
  router.reply_delays[get_partition(0)] = 15ms;
  consumer.send_request(request);
  world.run_for(2ms);
  append_record(1, 100);
  EXPECT_THAT(receive_sizes(), ElementsAre(Gt(1'000'000), 0));
  request.topics[0].partitions[0].fetch_offset = 1;
  EXPECT_THAT(fetch_sizes(request), ElementsAre(0, Gt(100)));
}

TEST_F(FetchFairness, ServesDistantPartitionBesideBusyOne) {
  append_record(0, 100);
  append_record(1, 100);
  router.reply_delays[get_partition(0)] = 70ms;
  int served_count = 0;
  for (int count = 0; count < 20; ++count) served_count += fetch_sizes(make_fetch(2, 9999))[0] > 0;
  EXPECT_GE(served_count, 15);
}

TEST_F(FetchFairness, ReadsLittleMoreThanItReturns) {
  backend.topics[0].partition_count = 60;
  for (std::int32_t index = 0; index < 120; ++index) append_record(index % 60, 50'000);
  for (const std::int32_t partition_max_bytes : {1 << 20, 1000}) {
    FetchRequest request = make_fetch(60, 1 << 20);
    for (auto& query : request.topics[0].partitions) query.max_bytes = partition_max_bytes;
    router.read_size = 0;
    std::size_t fetched_size = 0;
    for (const std::size_t size : fetch_sizes(request)) fetched_size += size;
    EXPECT_GT(fetched_size, 900'000);
    EXPECT_LE(fetched_size, 1 << 20);
    EXPECT_LT(router.read_size, fetched_size * 11 / 10);
  }
}

TEST_F(FetchFairness, AnswersRepeatedPartitionOnceFromItsLastOffset) {
  append_record(0, 5000);
  append_record(0, 100);
  FetchRequest request = make_fetch(1, 1 << 20);
  request.topics[0].partitions.push_back({.fetch_offset = 1});
  EXPECT_THAT(fetch_sizes(request), ElementsAre(testing::AllOf(Gt(100), testing::Lt(5000))));
}

}  // namespace
}  // namespace vrlog::kafka
