#pragma once

#include <deque>

#include "base/log.h"
#include "environment/world.h"
#include "fake_backend.h"
#include "kafka/protocol/frame.h"
#include "kafka/protocol/requests.h"
#include "kafka/server.h"
#include "local_router.h"
#include "partition/record_batch.h"

namespace vrlog::kafka {

using namespace protocol;

inline GroupId get_partition(std::uint32_t index) { return {kFirstUserTopic, index}; }

inline ProduceRequest make_produce(std::int32_t partition_index, std::string_view value,
                                   const partition::BatchOptions& options = {}) {
  const partition::Record record{.timestamp = 1000, .value = value};
  return {.topics = {{kTopic, {{partition_index, partition::build_batch({&record, 1}, options)}}}}};
}

inline auto get_first_partition(const auto& response) {
  return response.topics.at(0).partitions.at(0);
}

// A Server on a simulated network.
struct TestBroker {
  explicit TestBroker(const ServerOptions& server_options = {}) : options(server_options) {
    set_log_level(LogLevel::kOff);
    options.node_id = NodeId(1);
    server = create_server(options, loop, router, backend);
  }

  // Moves every connection to a new Server, and sets is_done afterwards.
  void start_takeover(bool& is_done) {
    previous_server = std::exchange(server, create_server(options, loop, router, backend));
    previous_server->export_connections(
        [this](std::unique_ptr<io::Socket> socket, const Buffer& session) {
          server->import_connection(std::move(socket), session);
        },
        [&is_done] { is_done = true; });
  }

  void run_takeover() {
    bool is_done = false;
    start_takeover(is_done);
    CHECK(world.run_until([&] { return is_done; }, 100ms));
  }

  ServerOptions options;
  environment::World world;
  io::EventLoop& loop = world.add_machine("node-1").start_process().get_loop();
  const io::Address address{"node-1", 9092};
  FakeBackend backend;
  LocalRouter router{loop};
  std::unique_ptr<Server> previous_server;
  std::unique_ptr<Server> server;
  std::unique_ptr<io::Listener> listener = *loop.get_network().listen_on(
      address, io::StreamKind::kClient,
      [this](std::unique_ptr<io::Socket> socket) { server->adopt_socket(std::move(socket)); });
};

// One connection to a TestBroker. Responses must arrive in request order.
class TestClient : public io::StreamHandler {
 public:
  explicit TestClient(TestBroker& broker)
      : stream(
            broker.loop.get_network().connect_to(broker.address, io::StreamKind::kClient, *this)),
        world_(broker.world) {}

  template <typename Request>
  void send_request(const Request& request, ApiVersion version = Request::kApi.max_version) {
    stream->write_buffer(encode_request(request, version, sent_count_++, "test"));
  }

  Buffer receive_frame() {
    CHECK(world_.run_until([&] { return !frames.empty(); }), "is_closed={}", is_closed);
    Buffer frame = std::move(frames.front());
    frames.pop_front();
    return frame;
  }

  template <typename Request>
  auto receive_response(ApiVersion version = Request::kApi.max_version) {
    return decode_response<Request>(receive_frame(), version, received_count_++).value();
  }

  template <typename Request>
  auto call_broker(const Request& request, ApiVersion version = Request::kApi.max_version) {
    send_request(request, version);
    return receive_response<Request>(version);
  }

  std::int64_t get_end_offset(std::int32_t partition_index) {
    const ListOffsetsRequest request{.topics = {{kTopic, {{partition_index}}}}};
    return get_first_partition(call_broker(request)).offset;
  }

  // Accounts for a request that has no response.
  void skip_response() { ++received_count_; }

  bool wait_until_closed(Duration timeout = 1s) {
    return world_.run_until([&] { return is_closed; }, timeout);
  }

  std::size_t handle_input(Bytes input) override {
    Bytes rest = input;
    for (auto size = peek_frame_size(rest); size && *size <= rest.size();
         size = peek_frame_size(rest)) {
      frames.push_back(Buffer::copy_from(rest.first(*size)));
      rest = rest.subspan(*size);
    }
    return input.size() - rest.size();
  }

  void handle_close(const Error& /*reason*/) override { is_closed = true; }

  std::unique_ptr<io::Stream> stream;
  std::deque<Buffer> frames;
  bool is_closed = false;

 private:
  environment::World& world_;
  std::int32_t sent_count_ = 0;
  std::int32_t received_count_ = 0;
};

}  // namespace vrlog::kafka
