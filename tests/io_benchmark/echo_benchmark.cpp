// Compares the server CPU time of one request and response on the epoll loop, on Asio and on
// io_uring; see journal/design/event-loop.md.
#include <benchmark/benchmark.h>
#include <liburing.h>
#include <boost/asio.hpp>

#include <list>
#include <thread>

#include "io/linux/linux_event_loop.h"
#include "io/linux/linux_socket.h"

namespace vrlog::io {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr std::size_t kMessageSize = 200;

void measure_requests(benchmark::State& state, std::list<tcp::socket>& clients,
                      std::thread& server) {
  std::array<char, kMessageSize> message{};
  while (state.KeepRunningBatch(clients.size())) {
    for (tcp::socket& client : clients) asio::write(client, asio::buffer(message));
    for (tcp::socket& client : clients) asio::read(client, asio::buffer(message));
  }
  clockid_t clock{};
  timespec time{};
  ::pthread_getcpuclockid(server.native_handle(), &clock);
  ::clock_gettime(clock, &time);
  state.counters["server_cpu_us"] =
      ((time.tv_sec * 1e6) + (time.tv_nsec / 1e3)) / state.iterations();
}

std::list<tcp::socket> connect_clients(asio::io_context& context, std::int64_t count,
                                       auto on_accept) {
  raise_descriptor_limit();
  tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  std::list<tcp::socket> clients;
  for (; count > 0; --count) {
    clients.emplace_back(context).connect(acceptor.local_endpoint());
    tcp::socket accepted = acceptor.accept();
    accepted.set_option(tcp::no_delay(true));
    accepted.native_non_blocking(true);
    on_accept(accepted.release());
  }
  return clients;
}

struct EpollSession final : StreamHandler {
  std::unique_ptr<Stream> stream;

  std::size_t handle_input(Bytes input) override {
    stream->write_bytes(input);
    return input.size();
  }
  void handle_close(const Error& /*reason*/) override {}
};

void measure_epoll_echo(benchmark::State& state) {
  const auto loop = create_event_loop().value();
  asio::io_context client_context;
  std::list<EpollSession> sessions;
  auto clients = connect_clients(client_context, state.range(0), [&](int descriptor) {
    auto socket = std::make_unique<LinuxSocket>();
    socket->descriptor = Descriptor(descriptor);
    EpollSession& session = sessions.emplace_back();
    session.stream = loop->get_network().attach_socket(std::move(socket), session);
  });
  std::thread server([&] { loop->run_until_stopped(); });
  measure_requests(state, clients, server);
  loop->request_stop();
  server.join();
}

struct AsioSession {
  tcp::socket socket;
  std::array<char, 4096> buffer{};

  void read_into_own_buffer() {
    socket.async_read_some(asio::buffer(buffer), [this](auto error, std::size_t size) {
      if (error) return;
      socket.write_some(asio::buffer(buffer, size));
      read_into_own_buffer();
    });
  }

  void read_into_shared_buffer() {
    socket.async_wait(tcp::socket::wait_read, [this](auto error) {
      std::array<char, 4096> shared;
      const std::size_t size = socket.read_some(asio::buffer(shared), error);
      socket.write_some(asio::buffer(shared, size));
      read_into_shared_buffer();
    });
  }
};

void measure_asio_echo(benchmark::State& state) {
  asio::io_context context(1);
  asio::io_context client_context;
  std::list<AsioSession> sessions;
  auto clients = connect_clients(client_context, state.range(0), [&](int descriptor) {
    AsioSession& session = sessions.emplace_back(tcp::socket(context, tcp::v4(), descriptor));
    session.socket.non_blocking(true);
    state.range(1) == 0 ? session.read_into_own_buffer() : session.read_into_shared_buffer();
  });
  std::thread server([&] { context.run(); });
  measure_requests(state, clients, server);
  context.stop();
  server.join();
}

// The least that io_uring needs: multishot receives into a ring of provided buffers, registered
// descriptors, deferred task work, and one system call for all sends and receives of an iteration.
class UringServer {
 public:
  explicit UringServer(const std::vector<int>& descriptors) : open_count_(descriptors.size()) {
    const int status = ::io_uring_queue_init(
        kBufferCount, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
    CHECK(status == 0, "io_uring_queue_init status={}; Linux 6.1 is required", status);
    CHECK(::io_uring_register_files(&ring_, descriptors.data(), descriptors.size()) == 0);
    io_uring_buf_reg registration{.ring_addr = reinterpret_cast<std::uint64_t>(&memory_->entries),
                                  .ring_entries = kBufferCount};
    CHECK(::io_uring_register_buf_ring(&ring_, &registration, 0) == 0);
    for (std::uint16_t id = 0; id < kBufferCount; ++id) provide_buffer(id);
    for (int index = 0; index < std::ssize(descriptors); ++index) {
      ::close(descriptors[index]);
      start_receiving(index);
    }
  }
  ~UringServer() { ::io_uring_queue_exit(&ring_); }

  void run_until_closed() {
    while (open_count_ > 0) {
      ::io_uring_submit_and_wait(&ring_, 1);
      io_uring_cqe* completion = nullptr;
      while (::io_uring_peek_cqe(&ring_, &completion) == 0) {
        handle_receive(*completion);
        ::io_uring_cqe_seen(&ring_, completion);
      }
    }
  }

 private:
  // More than the requests in flight, so a buffer is not reused before its send has completed.
  static constexpr std::uint16_t kBufferCount = 2048;

  struct alignas(kBlockSize) Memory {
    std::array<io_uring_buf, kBufferCount> entries;
    std::array<std::array<char, 256>, kBufferCount> buffers;
  };

  // io_uring_buf_ring has another layout in C++ than in C, so its helpers cannot be used.
  void provide_buffer(std::uint16_t id) {
    io_uring_buf& entry = memory_->entries[tail_++ % kBufferCount];
    entry.addr = reinterpret_cast<std::uint64_t>(&memory_->buffers[id]);
    entry.len = memory_->buffers[id].size();
    entry.bid = id;
    std::atomic_ref(memory_->entries[0].resv).store(tail_, std::memory_order_release);
  }

  void start_receiving(int index) {
    io_uring_sqe* request = ::io_uring_get_sqe(&ring_);
    ::io_uring_prep_recv_multishot(request, index, nullptr, 0, 0);
    request->flags = IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT;
    request->user_data = index;
  }

  void handle_receive(const io_uring_cqe& completion) {
    CHECK(completion.res >= 0, "status={}", completion.res);
    if (completion.res == 0) {
      --open_count_;
      return;
    }
    const auto index = static_cast<int>(completion.user_data);
    const std::uint16_t id = completion.flags >> IORING_CQE_BUFFER_SHIFT;
    io_uring_sqe* request = ::io_uring_get_sqe(&ring_);
    ::io_uring_prep_send(request, index, &memory_->buffers[id], completion.res, MSG_DONTWAIT);
    request->flags = IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
    provide_buffer(id);
    if ((completion.flags & IORING_CQE_F_MORE) == 0) start_receiving(index);
  }

  std::size_t open_count_;
  std::unique_ptr<Memory> memory_ = std::make_unique<Memory>();
  std::uint16_t tail_ = 0;
  io_uring ring_{};
};

void measure_uring_echo(benchmark::State& state) {
  asio::io_context client_context;
  std::vector<int> descriptors;
  auto clients = connect_clients(client_context, state.range(0),
                                 [&](int descriptor) { descriptors.push_back(descriptor); });
  std::thread server([&] { UringServer(descriptors).run_until_closed(); });
  measure_requests(state, clients, server);
  clients.clear();
  server.join();
}

BENCHMARK(measure_uring_echo)->ArgName("connections")->Arg(1)->Arg(1000)->Iterations(50'000);
BENCHMARK(measure_epoll_echo)->ArgName("connections")->Arg(1)->Arg(1000)->Iterations(50'000);
BENCHMARK(measure_asio_echo)
    ->ArgNames({"connections", "shared_buffer"})
    ->ArgsProduct({{1, 1000}, {0, 1}})
    ->Iterations(50'000);

}  // namespace
}  // namespace vrlog::io
