#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netinet/in.h>

#include <functional>

#include "../temporary_directory.h"
#include "io/linux/linux_event_loop.h"
#include "io/linux/socket_address.h"

namespace vrlog::io {

// A loopback port that refuses connections until the test listens on it.
class ReservedPort {
 public:
  ReservedPort() {
    SocketAddress local = resolve_address(address, Resolution::kNumericOnly).value().front();
    socket_ = open_tcp_socket(local).value();
    CHECK(::bind(socket_.get(), local.get_pointer(), local.size) == 0);
    CHECK(::getsockname(socket_.get(), local.get_pointer(), &local.size) == 0);
    address.port = ntohs(reinterpret_cast<sockaddr_in&>(local.storage).sin_port);
  }

  Address address{.host = "127.0.0.1"};

 private:
  Descriptor socket_;
};

// Consumes input in multiples of message_size.
struct RecordingHandler final : StreamHandler {
  std::unique_ptr<Stream> stream;
  std::size_t message_size = 1;
  std::size_t read_limit = SIZE_MAX;
  bool is_urgent = false;
  std::string input;
  int drained_count = 0;
  std::optional<Error> close_reason;
  std::function<void()> on_input;

  std::size_t handle_input(Bytes bytes) override {
    const std::size_t size = bytes.size() - (bytes.size() % message_size);
    if (on_input) on_input();
    input += to_string_view(bytes.first(size));
    return size;
  }
  std::size_t get_read_limit() const override { return read_limit; }
  bool is_input_urgent() const override { return is_urgent; }
  void handle_output_drained() override { ++drained_count; }
  void handle_close(const Error& reason) override { close_reason = reason; }
};

inline std::string make_pattern(std::size_t size) {
  std::string text(size, 0);
  for (std::size_t index = 0; index < size; ++index) text[index] = static_cast<char>(index % 251);
  return text;
}

// Runs single iterations of the loops in turn until is_done or a timeout.
inline bool run_loops_until(const std::vector<LinuxEventLoop*>& loops,
                            const std::function<bool()>& is_done, Duration timeout = 60s) {
  const MonotonicTime deadline = loops.front()->get_monotonic_time() + timeout;
  while (!is_done() && loops.front()->get_monotonic_time() < deadline) {
    for (LinuxEventLoop* loop : loops) {
      loop->request_stop();
      loop->run_until_stopped();
    }
  }
  return is_done();
}

// A client and a server, each on its own loop.
class ConnectionFixture : public testing::Test {
 protected:
  void connect_streams(LoopOptions client_options = {}, LoopOptions server_options = {},
                       const std::string& host = "127.0.0.1") {
    client = {};
    server = {};
    listener.reset();
    client_loop = create_event_loop(std::move(client_options)).value();
    server_loop = create_event_loop(std::move(server_options)).value();
    const auto attach = [this](std::unique_ptr<Socket> socket) {
      server.stream = server_loop->get_network().attach_socket(std::move(socket), server);
    };
    listener =
        server_loop->get_network().listen_on(port.address, StreamKind::kClient, attach).value();
    client.stream = client_loop->get_network().connect_to({host, port.address.port},
                                                          StreamKind::kClient, client);
    ASSERT_TRUE(run_until([this] { return server.stream != nullptr; }));
  }

  bool run_until(const std::function<bool()>& is_done, Duration timeout = 60s) {
    return run_loops_until({client_loop.get(), server_loop.get()}, is_done, timeout);
  }

  void expect_large_output_in_slices() {
    constexpr std::size_t kSliceSize = 256 << 10;
    const std::string expected = make_pattern(3'000'000);
    server.stream->write_buffer(Buffer::copy_from(to_bytes(expected).first(2'000'000)));
    server.stream->write_bytes(to_bytes(expected).subspan(2'000'000));
    std::size_t previous_size = expected.size();
    ASSERT_TRUE(run_until([&] {
      const std::size_t size = server.stream->get_queued_output_size();
      EXPECT_LE(std::exchange(previous_size, size), size + kSliceSize);
      return client.input.size() >= expected.size() && server.drained_count > 0;
    }));
    EXPECT_TRUE(client.input == expected);
  }

  ReservedPort port;
  std::unique_ptr<LinuxEventLoop> client_loop;
  std::unique_ptr<LinuxEventLoop> server_loop;
  std::unique_ptr<Listener> listener;
  RecordingHandler client;
  RecordingHandler server;
};

}  // namespace vrlog::io
