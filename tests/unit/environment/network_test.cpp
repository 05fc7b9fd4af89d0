#include <gmock/gmock.h>

#include "environment/world.h"

namespace vrlog::environment {
namespace {

struct Recorder : io::StreamHandler {
  std::size_t handle_input(Bytes input) override {
    input = input.first(input.size() / message_size * message_size);
    text += to_string_view(input);
    return input.size();
  }
  void handle_output_drained() override { ++drain_count; }
  void handle_close(const Error& reason) override { close_code = reason.code; }

  std::size_t message_size = 1;
  std::string text;
  int drain_count = 0;
  std::optional<ErrorCode> close_code;
  std::unique_ptr<io::Stream> stream;
};

struct NetworkFixture {
  explicit NetworkFixture(std::uint64_t seed = 1) : world(seed) {
    io::Network& network = server_process.get_loop().get_network();
    auto on_accept = [this, &network](std::unique_ptr<io::Socket> socket) {
      server.stream = network.attach_socket(std::move(socket), server);
    };
    listener = network.listen_on({"server", 1}, io::StreamKind::kPeer, on_accept).value();
    connect_recorder(client, 1);
  }

  void connect_recorder(Recorder& recorder, std::uint16_t port) {
    io::Network& network = client_machine.start_process().get_loop().get_network();
    recorder.stream = network.connect_to({"server", port}, io::StreamKind::kPeer, recorder);
    world.run_for(1s);
  }

  void send_text(const Recorder& sender, std::string_view text) {
    sender.stream->write_bytes(to_bytes(text));
    world.run_for(1s);
  }

  World world;
  Machine& client_machine = world.add_machine("client");
  Machine& server_machine = world.add_machine("server");
  Process& server_process = server_machine.start_process();
  std::unique_ptr<io::Listener> listener;
  Recorder client;
  Recorder server;
};

struct NetworkTest : testing::Test, NetworkFixture {};

TEST_F(NetworkTest, PausedInputBlocksOutputUntilItResumes) {
  std::string text;
  for (int index = 0; index < 200'000; ++index) text += std::to_string(index);
  world.get_fabric().get_options().fragment_probability = 0.9;
  server.stream->set_input_paused(true);
  send_text(client, text);
  EXPECT_EQ(server.text, "");
  EXPECT_GT(client.stream->get_queued_output_size(), 0);
  server.stream->set_input_paused(false);
  world.run_for(1s);
  EXPECT_EQ(server.text, text);
  EXPECT_EQ(client.drain_count, 1);
}

TEST_F(NetworkTest, CloseDeliversQueuedOutputFirst) {
  std::string tapped_text;
  world.get_fabric().set_tap(
      [&](const Transmission& transmission) { tapped_text += to_string_view(transmission.bytes); });
  client.stream->write_bytes(to_bytes("last"));
  client.stream.reset();
  world.run_for(1s);
  EXPECT_EQ(server.text, "last");
  EXPECT_EQ(tapped_text, "last");
  EXPECT_EQ(server.close_code, ErrorCode::kUnavailable);
}

TEST_F(NetworkTest, KillDropsQueuedOutputClosesAndRefuses) {
  server.stream->write_bytes(to_bytes("unsent"));
  server_process.kill_process();
  Recorder late_client;
  connect_recorder(late_client, 1);
  EXPECT_EQ(client.text, "");
  EXPECT_EQ(client.close_code, ErrorCode::kUnavailable);
  EXPECT_EQ(late_client.close_code, ErrorCode::kUnavailable);
}

TEST_F(NetworkTest, PowerLossIsSilentUntilTheMachineRestarts) {
  server_machine.power_off();
  send_text(client, "x");
  EXPECT_EQ(client.close_code, std::nullopt);
  server_machine.start_process();
  world.run_for(1s);
  EXPECT_EQ(client.close_code, ErrorCode::kUnavailable);
}

TEST_F(NetworkTest, OneWayPartitionWithholdsOneDirectionUntilItHeals) {
  world.get_fabric().set_link_blocked(client_machine, server_machine, true);
  send_text(client, "request");
  send_text(server, "reply");
  EXPECT_EQ(server.text, "");
  EXPECT_EQ(client.text, "reply");
  world.get_fabric().heal_partitions();
  world.run_for(1s);
  EXPECT_EQ(server.text, "request");
}

TEST_F(NetworkTest, LongPartitionTimesOut) {
  world.get_fabric().set_isolated(server_machine, true);
  send_text(client, "x");
  world.run_for(200s);
  EXPECT_EQ(client.close_code, ErrorCode::kTimeout);
}

TEST_F(NetworkTest, ResetClosesBothEnds) {
  world.get_fabric().reset_connections(server_machine, client_machine);
  world.run_for(1s);
  EXPECT_EQ(client.close_code, ErrorCode::kUnavailable);
  EXPECT_EQ(server.close_code, ErrorCode::kUnavailable);
}

TEST_F(NetworkTest, AdoptedSocketKeepsItsInputAndOutputInAnotherProcess) {
  server.message_size = 2;
  send_text(client, "abc");
  server.stream->write_bytes(to_bytes("reply"));
  auto socket = server.stream->detach_socket();
  Process& successor = server_machine.start_process();
  successor.adopt_socket(*socket);
  server_process.kill_process();
  Recorder recorder;
  recorder.stream = successor.get_loop().get_network().attach_socket(std::move(socket), recorder);
  world.run_for(1s);
  EXPECT_EQ(recorder.text, "c");
  EXPECT_EQ(client.text, "reply");
  EXPECT_EQ(client.close_code, std::nullopt);
}

TEST(Determinism, SeedDeterminesTheSchedule) {
  const auto measure_transfer_time = [](std::uint64_t seed) {
    NetworkFixture fixture(seed);
    const std::string text(1'000'000, 'x');
    fixture.client.stream->write_bytes(to_bytes(text));
    EXPECT_TRUE(fixture.world.run_until([&] { return fixture.server.text == text; }));
    return fixture.world.get_elapsed_time();
  };
  EXPECT_EQ(measure_transfer_time(1), measure_transfer_time(1));
  EXPECT_NE(measure_transfer_time(1), measure_transfer_time(2));
}

}  // namespace
}  // namespace vrlog::environment
