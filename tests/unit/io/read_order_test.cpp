#include <deque>
#include <set>

#include "io/linux/client_slice.h"
#include "loop_fixture.h"

namespace vrlog::io {
namespace {

// Many server streams with retained input, which become ready as soon as they are resumed.
class ReadOrderTest : public testing::Test {
 protected:
  static constexpr std::size_t kStreamCount = 100;

  void connect_streams(const std::function<bool(std::size_t index)>& is_urgent) {
    const auto attach = [&](std::unique_ptr<Socket> socket) {
      RecordingHandler& server = servers.emplace_back();
      server.stream = loop->get_network().attach_socket(std::move(socket), server);
      server.message_size = 2;
      server.is_urgent = is_urgent(servers.size() - 1);
      server.on_input = [this, &server, index = servers.size() - 1] {
        read_order.push_back(index);
        server.stream->set_input_paused(true);
      };
    };
    const auto listener = loop->get_network().listen_on(port.address, StreamKind::kClient, attach);
    for (RecordingHandler& client : clients) {
      client.stream = loop->get_network().connect_to(port.address, StreamKind::kClient, client);
      client.stream->write_bytes(to_bytes("a"));
    }
    ASSERT_TRUE(run_loops_until({loop.get()}, [&] { return read_order.size() == kStreamCount; }));
    read_order.clear();
  }

  void resume_streams_and_run_iteration() {
    for (const RecordingHandler& server : servers) server.stream->set_input_paused(false);
    loop->request_stop();
    loop->run_until_stopped();
  }

  ReservedPort port;
  std::unique_ptr<LinuxEventLoop> loop = create_event_loop({}).value();
  std::array<RecordingHandler, kStreamCount> clients;
  std::deque<RecordingHandler> servers;
  std::vector<std::size_t> read_order;
};

TEST_F(ReadOrderTest, UrgentStreamOvertakesReadyStreams) {
  connect_streams([](std::size_t index) { return index == kStreamCount - 1; });
  resume_streams_and_run_iteration();
  EXPECT_LT(read_order.size(), kStreamCount);
  EXPECT_THAT(read_order, testing::Contains(kStreamCount - 1));
}

TEST_F(ReadOrderTest, UrgentStreamsDoNotStarveOthers) {
  connect_streams([](std::size_t index) { return index != kStreamCount - 1; });
  resume_streams_and_run_iteration();
  EXPECT_LT(read_order.size(), kStreamCount);
  EXPECT_THAT(read_order, testing::Contains(kStreamCount - 1));
}

TEST_F(ReadOrderTest, SmallOutputOvertakesLargeOutputsThatShareOneBudget) {
  connect_streams([](std::size_t /*index*/) { return false; });
  const std::string large_output = make_pattern(200'000);
  for (std::size_t index = 0; index + 1 < kStreamCount; ++index)
    servers[index].stream->write_bytes(to_bytes(large_output));
  servers.back().stream->write_bytes(to_bytes("small"));
  resume_streams_and_run_iteration();
  EXPECT_EQ(servers.back().stream->get_queued_output_size(), 0);
  const auto get_queued_size = [](const RecordingHandler& server) {
    return server.stream->get_queued_output_size();
  };
  EXPECT_GE(std::ranges::count(servers, large_output.size(), get_queued_size), kStreamCount - 4);
  EXPECT_TRUE(run_loops_until({loop.get()}, [&] {
    return std::ranges::count(clients, large_output, &RecordingHandler::input) == kStreamCount - 1;
  }));
}

TEST_F(ReadOrderTest, NodeSendsToASliceOfClientsAndReadsNoneUntilAllAreAnswered) {
  loop = create_event_loop({.prioritizes_peers = true}).value();
  connect_streams([](std::size_t /*index*/) { return false; });
  for (std::size_t index = 0; index < kStreamCount; ++index)
    servers[index].stream->write_bytes(to_bytes(std::to_string(index)));
  const auto count_unanswered = [this] {
    return std::ranges::count_if(servers, [](const RecordingHandler& server) {
      return server.stream->get_queued_output_size() > 0;
    });
  };
  loop->request_stop();
  loop->run_until_stopped();
  EXPECT_GE(count_unanswered(), kStreamCount - ClientSlice::kMaxStreamCount);
  EXPECT_EQ(servers.front().stream->get_queued_output_size(), 0);

  while (count_unanswered() > 0) resume_streams_and_run_iteration();
  EXPECT_THAT(read_order, testing::IsEmpty());
  ASSERT_TRUE(run_loops_until({loop.get()}, [&] {
    return read_order.size() == kStreamCount &&
           std::ranges::count(clients, "", &RecordingHandler::input) == 0;
  }));
  std::set<std::string> responses;
  for (const RecordingHandler& client : clients) responses.insert(client.input);
  for (std::size_t index = 0; index < kStreamCount; ++index)
    EXPECT_TRUE(responses.contains(std::to_string(index))) << index;
}

TEST(ClientSliceTest, GrowsWithOtherWorkButNotWithThatOfClients) {
  ClientSlice slice;
  slice.add_client_time(1ms);
  slice.finish_iteration(1ms);
  EXPECT_EQ(slice.get_stream_count(), ClientSlice::kMinStreamCount);
  slice.add_client_time(1ms);
  slice.finish_iteration(1300us);
  EXPECT_EQ(slice.get_stream_count(), ClientSlice::kMinStreamCount + 20);
  slice.finish_iteration(1s);
  EXPECT_EQ(slice.get_stream_count(), ClientSlice::kMaxStreamCount);
}

}  // namespace
}  // namespace vrlog::io
