#include <sys/resource.h>
#include <unistd.h>

#include "io/linux/listener_table.h"
#include "loop_fixture.h"

namespace vrlog::io {
namespace {

using StreamTest = ConnectionFixture;

TEST_F(StreamTest, PreservesOrderOfMixedWritesThroughBackPressure) {
  connect_streams();
  const std::string expected = make_pattern(30 * 1'000'003);
  server.message_size = 1'000'003;
  std::size_t write_count = 0;
  for (Bytes remainder = to_bytes(expected); !remainder.empty(); ++write_count) {
    const Bytes piece = remainder.first(std::min(remainder.size(), write_count * 37 % 9000));
    if (write_count % 2 == 0) {
      client.stream->write_bytes(piece);
    } else {
      client.stream->write_buffer(Buffer::copy_from(piece));
    }
    remainder = remainder.subspan(piece.size());
  }
  EXPECT_EQ(client.stream->get_queued_output_size(), expected.size());
  ASSERT_TRUE(run_until(
      [&] { return server.input.size() >= expected.size() && client.drained_count > 0; }));
  EXPECT_TRUE(server.input == expected);
  EXPECT_EQ(client.stream->get_queued_output_size(), 0);
}

TEST_F(StreamTest, SendsLargeOutputOverSeveralIterations) {
  connect_streams();
  expect_large_output_in_slices();
}

TEST_F(StreamTest, ReportsRoomInSocketAfterFailedPoll) {
  connect_streams();
  client.stream->set_input_paused(true);
  const std::string piece = make_pattern(4096);
  while (server.stream->poll_writable()) {
    server.stream->write_bytes(to_bytes(piece));
    ASSERT_TRUE(run_until([&] { return server.stream->get_queued_output_size() == 0; }));
  }
  server.drained_count = 0;
  client.stream->set_input_paused(false);
  ASSERT_TRUE(run_until(
      [&] { return server.drained_count > 0 && server.stream->measure_undelivered_size() == 0; }));
  EXPECT_TRUE(server.stream->poll_writable());
}

TEST_F(StreamTest, ReadsAtMostReadLimitAndContinuesWithoutNewInput) {
  connect_streams();
  server.read_limit = 100;
  server.on_input = [&] { server.stream->set_input_paused(true); };
  const std::string expected = make_pattern(10'000);
  client.stream->write_bytes(to_bytes(expected));
  ASSERT_TRUE(run_until([&] { return !server.input.empty(); }));
  EXPECT_EQ(server.input.size(), 100);
  server.on_input = nullptr;
  server.stream->set_input_paused(false);
  EXPECT_TRUE(run_until([&] { return server.input == expected; }));
}

TEST_F(StreamTest, ResolvesHostName) {
  connect_streams({}, {}, "localhost");
  client.stream->write_bytes(to_bytes("hello"));
  EXPECT_TRUE(run_until([&] { return server.input == "hello"; }));
  EXPECT_EQ(server.stream->get_remote_address().host, "127.0.0.1");
}

TEST_F(StreamTest, DeliversLastOutputBeforeClose) {
  connect_streams();
  server.stream->write_bytes(to_bytes("last"));
  server.stream.reset();
  ASSERT_TRUE(run_until([&] { return client.close_reason.has_value(); }));
  EXPECT_EQ(client.input, "last");
  EXPECT_EQ(client.close_reason->code, ErrorCode::kUnavailable);
}

TEST_F(StreamTest, ReportsRefusedConnectionAsUnavailable) {
  connect_streams();
  const ReservedPort closed_port;
  client.stream =
      client_loop->get_network().connect_to(closed_port.address, StreamKind::kPeer, client);
  EXPECT_FALSE(client.close_reason);
  ASSERT_TRUE(run_until([&] { return client.close_reason.has_value(); }));
  EXPECT_EQ(client.close_reason->code, ErrorCode::kUnavailable);
}

TEST_F(StreamTest, RepeatsRetainedInputOnlyAfterResume) {
  connect_streams();
  server.message_size = 4;
  client.stream->write_bytes(to_bytes("abcdef"));
  ASSERT_TRUE(run_until([&] { return server.input == "abcd"; }));
  server.stream->set_input_paused(true);
  server.message_size = 1;
  client.stream->write_bytes(to_bytes("g"));
  EXPECT_FALSE(run_until([&] { return server.input != "abcd"; }, 20ms));
  server.stream->set_input_paused(false);
  EXPECT_TRUE(run_until([&] { return server.input == "abcdefg"; }));
}

TEST_F(StreamTest, DetachedSocketKeepsInputAndOutput) {
  connect_streams();
  const std::string response = make_pattern(20'000'000);
  server.message_size = 4;
  client.stream->write_bytes(to_bytes("abcdef"));
  ASSERT_TRUE(run_until([&] { return server.input == "abcd"; }));
  server.stream->write_bytes(to_bytes(response));

  RecordingHandler successor;
  successor.stream =
      client_loop->get_network().attach_socket(server.stream->detach_socket(), successor);
  server.stream.reset();
  ASSERT_TRUE(run_until([&] { return client.input.size() >= response.size(); }));
  EXPECT_TRUE(client.input == response);
  EXPECT_EQ(successor.input, "ef");
}

TEST_F(StreamTest, HandlerMayDestroyStreamAndStillReadInput) {
  connect_streams();
  server.on_input = [&] { server.stream.reset(); };
  client.stream->write_bytes(to_bytes("request"));
  ASSERT_TRUE(run_until([&] { return client.close_reason.has_value(); }));
  EXPECT_EQ(server.input, "request");
  EXPECT_FALSE(server.close_reason);
}

TEST_F(StreamTest, ListenerTableHoldsConnectionsBetweenListeners) {
  connect_streams({}, {.listeners = std::make_shared<ListenerTable>()});
  listener.reset();
  client.stream = client_loop->get_network().connect_to(port.address, StreamKind::kClient, client);
  EXPECT_FALSE(run_until([&] { return client.close_reason.has_value(); }, 20ms));
  int accept_count = 0;
  listener = server_loop->get_network()
                 .listen_on(port.address, StreamKind::kClient, [&](auto) { ++accept_count; })
                 .value();
  EXPECT_TRUE(run_until([&] { return accept_count == 1; }));
}

TEST_F(StreamTest, ReportsPeerCloseBehindUnreadInput) {
  connect_streams();
  server.stream->set_input_paused(true);
  client.stream->write_bytes(to_bytes("request"));
  EXPECT_FALSE(server.stream->has_peer_closed());
  client.stream.reset();
  EXPECT_TRUE(run_until([&] { return server.stream->has_peer_closed(); }));
  EXPECT_EQ(server.input, "");
}

// The sanitizer's type checks need free descriptors.
#ifndef ABSL_HAVE_ADDRESS_SANITIZER
TEST_F(StreamTest, RefusesConnectionsNearDescriptorLimitAndRecovers) {
  rlimit original{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &original), 0);
  const rlimit lowered{.rlim_cur = 128, .rlim_max = original.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &lowered), 0);
  connect_streams();
  RecordingHandler refused;
  refused.stream =
      client_loop->get_network().connect_to(port.address, StreamKind::kClient, refused);

  // With no descriptor left the connection waits, and established ones keep working.
  std::vector<Descriptor> descriptors;
  while (descriptors.emplace_back(::dup(STDERR_FILENO))) {
  }
  client.stream->write_bytes(to_bytes("alive"));
  EXPECT_TRUE(run_until([&] { return server.input == "alive"; }));
  // With only the reserve left it is closed.
  descriptors.resize(descriptors.size() - 8);
  EXPECT_TRUE(run_until([&] { return refused.close_reason.has_value(); }));

  descriptors.clear();
  server.stream.reset();
  client.stream = client_loop->get_network().connect_to(port.address, StreamKind::kClient, client);
  EXPECT_TRUE(run_until([&] { return server.stream != nullptr; }));
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &original), 0);
}
#endif

}  // namespace
}  // namespace vrlog::io
