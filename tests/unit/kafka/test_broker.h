#pragma once

#include "base/log.h"
#include "environment/world.h"
#include "fake_backend.h"
#include "kafka/protocol/requests.h"
#include "kafka/server.h"
#include "local_router.h"
#include "partition/record_batch.h"
#include "test_connection.h"

namespace vrlog::kafka {

using namespace protocol;

inline GroupId get_partition(std::uint32_t index) { return {kFirstUserTopic, index}; }

inline ProduceRequest make_produce(std::int32_t partition_index, std::string_view value,
                                   const partition::BatchOptions& options = {}) {
  const partition::Record record{.timestamp = 1000, .value = value};
  return {.topics = {{kTopic, {{partition_index, partition::build_batch({&record, 1}, options)}}}}};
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

  // Starts to move fraction of the connections to a new Server, as to another event loop.
  void start_move(double fraction = 1) {
    previous_server = std::exchange(server, create_server(options, loop, router, backend));
    previous_server->detach_connections(fraction,
                                        std::bind_front(&Server::attach_connection, server.get()));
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

class TestClient : public TestConnection {
 public:
  explicit TestClient(TestBroker& broker)
      : TestConnection(broker.world, broker.loop, broker.address) {}

  std::int64_t get_end_offset(std::int32_t partition_index) {
    const ListOffsetsRequest request{.topics = {{kTopic, {{partition_index}}}}};
    return get_first_partition(call_broker(request)).offset;
  }
};

}  // namespace vrlog::kafka
