// Measures the Kafka server's time for one single-record Produce request, from the bytes of the
// request to the bytes of its response, with batch validation but without sockets or replication.

#include <thread>

#include "../unit/kafka/fake_backend.h"
#include "kafka/protocol/frame.h"
#include "kafka/protocol/produce.h"
#include "kafka/server.h"
#include "partition/record_batch.h"
#include "partition/requests.h"

namespace vrlog::kafka {
namespace {

constexpr int kRequestsPerTrial = 8000;
constexpr int kTrialCount = 300;

struct NullStream final : io::Stream {
  void write_bytes(Bytes) override {}
  void write_buffer(Buffer) override {}
  std::size_t get_queued_output_size() const override { return 0; }
  std::size_t measure_undelivered_size() const override { return 0; }
  bool poll_writable() override { return true; }
  void set_input_paused(bool) override {}
  bool has_peer_closed() const override { return false; }
  io::Address get_remote_address() const override { return {}; }
  std::optional<std::string> get_certificate_name() const override { return {}; }
  std::unique_ptr<io::Socket> detach_socket() override { return {}; }
};

struct NullTimer final : io::Timer {
  void start_timer(Duration) override {}
  void cancel_timer() override {}
};

// The event loop, network and router of a Server with one connection.
struct Environment final : io::EventLoop, io::Network, vsr::RequestRouter {
  MonotonicTime get_monotonic_time() const override { return std::chrono::steady_clock::now(); }
  WallTime get_wall_time() const override { return {}; }
  void post_task(Task task) override { tasks.push_back(std::move(task)); }
  void defer_task(Task task) override { tasks.push_back(std::move(task)); }
  void start_background_job(Function<bool()>) override { std::abort(); }
  std::unique_ptr<io::Timer> create_timer(Task) override { return std::make_unique<NullTimer>(); }
  std::unique_ptr<io::DiskQueue> create_disk_queue(io::DiskPriority) override { std::abort(); }
  void start_write(std::shared_ptr<io::File>, std::uint64_t, Buffer,
                   Function<void(Result<>)>) override {
    std::abort();
  }
  io::Disk& get_disk() override { std::abort(); }
  Network& get_network() override { return *this; }
  std::uint64_t generate_random() override { return 1; }

  Result<std::unique_ptr<io::Listener>> listen_on(const io::Address&, io::StreamKind,
                                                  AcceptCallback) override {
    std::abort();
  }
  std::unique_ptr<io::Stream> connect_to(const io::Address&, io::StreamKind,
                                         io::StreamHandler&) override {
    std::abort();
  }
  std::unique_ptr<io::Stream> attach_socket(std::unique_ptr<io::Socket>,
                                            io::StreamHandler& handler) override {
    connection = &handler;
    return std::make_unique<NullStream>();
  }

  void submit_request(GroupId, vsr::Request request, vsr::ReplyCallback on_reply) override {
    appends.emplace_back(std::move(request), std::move(on_reply));
  }

  void end_iteration() {
    for (Task& task : tasks) task();
    tasks.clear();
  }

  void serve_requests(Bytes input) {
    CHECK(connection->handle_input(input) == input.size());
    end_iteration();
    for (auto& [request, on_reply] : appends) on_reply({.body = reply_body});
    appends.clear();
    end_iteration();
  }

  const Buffer reply_body = format::encode_value(partition::AppendReply{}, format::kFormat1);
  io::StreamHandler* connection = nullptr;
  std::vector<Task> tasks;
  std::vector<std::pair<vsr::Request, vsr::ReplyCallback>> appends;
};

void measure_requests(protocol::ApiVersion version, int requests_per_read) {
  Environment environment;
  FakeBackend backend;
  const auto server = create_server({}, environment, environment, backend);
  server->adopt_socket(nullptr);

  const std::string value(100, 'x');
  const partition::Record record{.value = value};
  const protocol::ProduceRequest request{
      .topics = {{kTopic, {{0, partition::build_batch({&record, 1})}}}}};
  BufferBuilder input;
  for (int index = 0; index < requests_per_read; ++index) {
    append_request(input, request, version, index, "benchmark");
  }

  std::vector<Duration> times(kTrialCount);
  for (Duration& time : times) {
    const MonotonicTime start = environment.get_monotonic_time();
    for (int count = 0; count < kRequestsPerTrial; count += requests_per_read) {
      environment.serve_requests(input);
    }
    time = (environment.get_monotonic_time() - start) / kRequestsPerTrial;
  }
  CHECK(server->get_statistics().appended_batch_count == kTrialCount * kRequestsPerTrial);
  std::ranges::sort(times);
  fmt::print("version={} requests_per_read={} min_ns={} median_ns={}\n", version, requests_per_read,
             times.front().count(), times[kTrialCount / 2].count());
}

}  // namespace
}  // namespace vrlog::kafka

int main() {
  // Reference counts are atomic only in a process that has started a thread.
  std::jthread([] {
    for (const int version : {7, 10}) {
      for (const int count : {1, 5, 64}) vrlog::kafka::measure_requests(version, count);
    }
  }).join();
}
