#include <gtest/gtest.h>

#include "test_broker.h"

namespace vrlog::kafka {
namespace {

struct BulkScheduling : testing::Test, TestBroker {
  // Each of count new clients sends one large request and then a small one to partition 1.
  void send_large_requests(std::size_t count) {
    const ProduceRequest request = make_produce(1, std::string(600'000, 'x'));
    for (std::size_t index = 0; index < count; ++index) {
      heavy_clients.emplace_back(*this).send_request(request);
      heavy_clients.back().send_request(make_produce(1, "next"));
    }
  }

  // Leaves most of 20 large requests waiting for their turn.
  void fill_queue() {
    light_client.call_broker(make_produce(0, "light"));
    router.held_groups = {get_partition(1)};
    send_large_requests(20);
    ASSERT_TRUE(
        world.run_until([&] { return server->get_statistics().deferred_request_count >= 19; }));
    ASSERT_LT(router.held_requests.size(), 20);
  }

  void expect_ordered_responses() {
    for (TestClient& client : heavy_clients) {
      const auto first = get_first_partition(client.receive_response<ProduceRequest>());
      const auto second = get_first_partition(client.receive_response<ProduceRequest>());
      EXPECT_EQ(first.error, kNoError);
      EXPECT_LT(first.base_offset, second.base_offset);
    }
  }

  TestClient light_client{*this};
  std::deque<TestClient> heavy_clients;
};

TEST_F(BulkScheduling, LimitsNothingWithoutLightProducer) {
  router.held_groups = {get_partition(1)};
  send_large_requests(20);
  ASSERT_TRUE(world.run_until([&] { return router.held_requests.size() == 40; }));
  EXPECT_EQ(server->get_statistics().deferred_request_count, 0);
}

TEST_F(BulkScheduling, LightAppendOvertakesWaitingRequestsOfItsPartition) {
  fill_queue();
  light_client.send_request(make_produce(1, "light"));
  world.run_for(5ms);
  router.release_requests();
  EXPECT_LT(get_first_partition(light_client.receive_response<ProduceRequest>()).base_offset, 24);
  expect_ordered_responses();
}

TEST_F(BulkScheduling, LightProducerLimitsOtherEventLoops) {
  light_client.call_broker(make_produce(0, "light"));
  start_move(0);
  router.held_groups = {get_partition(1)};
  send_large_requests(20);
  EXPECT_TRUE(
      world.run_until([&] { return server->get_statistics().deferred_request_count >= 19; }));
}

TEST_F(BulkScheduling, RequestsOfAllEventLoopsShareOneQueue) {
  fill_queue();
  start_move(0);
  router.release_requests();
  const ProduceRequest request = make_produce(1, std::string(600'000, 'x'));
  EXPECT_GE(get_first_partition(TestClient(*this).call_broker(request)).base_offset, 39);
  expect_ordered_responses();
}

TEST_F(BulkScheduling, StalledPartitionStopsNoOther) {
  fill_queue();
  const ProduceRequest request = make_produce(2, std::string(600'000, 'x'));
  EXPECT_EQ(get_first_partition(TestClient(*this).call_broker(request)).base_offset, 0);
}

TEST_F(BulkScheduling, WaitingRequestsSurviveTakeover) {
  fill_queue();
  router.release_requests();
  run_takeover();
  expect_ordered_responses();
  EXPECT_EQ(light_client.get_end_offset(1), 40);
}

TEST_F(BulkScheduling, RequestWithSmallAndLargeCompressedBatchesKeepsItsOrder) {
  ProduceRequest request = make_produce(0, "first");
  for (const std::size_t size : {100'000, 3'000'000, 100'000, 40'000'000, 10}) {
    request.topics[0].partitions.push_back(get_first_partition(
        make_produce(0, std::string(size, 'x'), {partition::Compression::kZstd})));
  }
  std::vector<std::int64_t> offsets;
  const ProduceResponse response = light_client.call_broker(request);
  for (const auto& result : response.topics.at(0).partitions) offsets.push_back(result.base_offset);
  EXPECT_EQ(offsets, (std::vector<std::int64_t>{0, 1, 2, 3, -1, 4}));
}

}  // namespace
}  // namespace vrlog::kafka
