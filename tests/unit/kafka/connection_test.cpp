#include <gtest/gtest.h>

#include "test_broker.h"

namespace vrlog::kafka {
namespace {

using namespace std::string_view_literals;

TEST(Connection, AnswersTooNewApiVersionsAtVersionZero) {
  TestBroker broker;
  TestClient client(broker);
  client.send_request(ApiVersionsRequest{}, 99);
  const ApiVersionsResponse response = client.receive_response<ApiVersionsRequest>(0);
  EXPECT_EQ(response.error, kUnsupportedVersion);
  EXPECT_EQ(client.call_broker(ApiVersionsRequest{}, response.apis.at(0).max_version).error,
            kNoError);
}

TEST(Connection, AnswersEarlierRequestsAndClosesOnInvalidInput) {
  const auto oversized = "\x7f\xff\xff\xff"sv;
  const auto empty = "\0\0\0\0"sv;
  const auto unknown_key = "\0\0\0\x0a\x03\xe7\0\0\0\0\0\1\0\0"sv;
  const auto truncated_produce = "\0\0\0\x0a\0\0\0\7\0\0\0\1\0\0"sv;
  TestBroker broker;
  for (const std::string_view input : {oversized, empty, unknown_key, truncated_produce}) {
    TestClient client(broker);
    client.send_request(make_produce(0, "value"));
    client.stream->write_bytes(to_bytes(input));
    client.send_request(make_produce(1, "value"));
    EXPECT_TRUE(client.wait_until_closed());
    EXPECT_EQ(client.frames.size(), 1);
  }
  EXPECT_EQ(TestClient(broker).get_end_offset(1), 0);
}

TEST(Connection, ClosesOnlyIncompleteRequestAfterTimeout) {
  TestBroker broker;
  TestClient idle_client(broker);
  TestClient client(broker);
  client.stream->write_bytes(to_bytes("\0\0\1\0abc"sv));
  EXPECT_FALSE(client.wait_until_closed(29s));
  EXPECT_TRUE(client.wait_until_closed(3s));
  EXPECT_FALSE(idle_client.is_closed);
  EXPECT_EQ(broker.server->get_statistics().incomplete_input_size, 0);
}

TEST(Connection, RefusesConnectionsAboveLimit) {
  TestBroker broker({.max_connection_count = 1});
  TestClient first(broker);
  first.call_broker(ApiVersionsRequest{});
  EXPECT_TRUE(TestClient(broker).wait_until_closed());
  EXPECT_FALSE(first.is_closed);
}

TEST(Connection, BoundsInputOfManyProducersAndLosesNothing) {
  TestBroker broker({.max_request_size = 1'100'000, .input_budget = 1'000'000});
  broker.world.get_fabric().get_options().window_size = 32'768;
  broker.router.held_groups = {get_partition(0)};
  std::deque<TestClient> clients;
  const ProduceRequest request = make_produce(0, std::string(1'000'000, 'x'));
  for (int index = 0; index < 30; ++index) clients.emplace_back(broker).send_request(request);
  const ServerStatistics& statistics = broker.server->get_statistics();
  EXPECT_FALSE(broker.world.run_until(
      [&] { return statistics.incomplete_input_size + statistics.pending_append_size > 6'000'000; },
      20s));
  broker.router.release_requests();
  for (TestClient& client : clients) {
    EXPECT_EQ(get_first_partition(client.receive_response<ProduceRequest>()).error, kNoError);
  }
}

}  // namespace
}  // namespace vrlog::kafka
