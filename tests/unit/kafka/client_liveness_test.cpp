// Probes of producers without idempotence, whose connections move to another Server.
#include <gtest/gtest.h>

#include "test_broker.h"

namespace vrlog::kafka {
namespace {

// Counts the probes, each of which delivers one byte ahead of its response.
struct ProbedClient : TestClient {
  using TestClient::TestClient;

  std::size_t handle_input(Bytes input) override {
    probe_count += input.size() == 1;
    return TestClient::handle_input(input);
  }

  std::int64_t append_value() {
    return get_first_partition(call_broker(make_produce(0, "value"))).base_offset;
  }

  int probe_count = 0;
};

class ClientProbe : public testing::Test, public TestBroker {
 protected:
  // The connection is older than the delay from which a client is checked.
  ClientProbe() {
    backend.format_version = format::kSupportedVersions.max;
    client.append_value();
    world.run_for(1s);
    client.append_value();
  }

  void replace_process() {
    options.producer_arrivals = std::make_shared<ProducerArrivals>(loop.get_monotonic_time());
    run_takeover();
  }

  ProbedClient client{*this};
};

TEST_F(ClientProbe, TakeoverDuringValidationDoesNotRepeatTheByte) {
  ProbedClient(*this).append_value();
  world.run_for(1s);
  ProduceRequest request =
      make_produce(0, std::string(100'000, 'x'), {.compression = partition::Compression::kZstd});
  auto& partitions = request.topics[0].partitions;
  partitions.resize(300, partitions[0]);
  client.send_request(request);
  // The validator accounts for the request once the probe has ended.
  ASSERT_TRUE(world.run_until([&] {
    return client.probe_count == 1 && server->get_statistics().incomplete_input_size > 0;
  }));
  bool is_done = false;
  start_takeover(is_done);
  ASSERT_TRUE(world.run_until([&] { return is_done; }));
  EXPECT_EQ(get_first_partition(client.receive_response<ProduceRequest>()).base_offset, 3);
  EXPECT_EQ(client.append_value(), 303);
}

TEST_F(ClientProbe, BusyProducerIsNotProbedAfterTakeover) {
  replace_process();
  EXPECT_EQ(client.append_value(), 2);
  EXPECT_EQ(client.probe_count, 0);
}

TEST_F(ClientProbe, BusyProducerIsNotProbedAfterMove) {
  start_move();
  world.run_for(10ms);
  ASSERT_EQ(server->get_statistics().connection_count, 1);
  EXPECT_EQ(client.append_value(), 2);
  EXPECT_EQ(client.probe_count, 0);
}

TEST_F(ClientProbe, SilentProducerIsProbedAfterTakeover) {
  replace_process();
  world.run_for(1s);
  EXPECT_EQ(client.append_value(), 2);
  EXPECT_EQ(client.probe_count, 1);
}

}  // namespace
}  // namespace vrlog::kafka
