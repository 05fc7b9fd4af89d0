// Compares the server CPU time of one request and response on the epoll loop and on Asio; see
// journal/event-loop.md.
#include <benchmark/benchmark.h>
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

BENCHMARK(measure_epoll_echo)->ArgName("connections")->Arg(1)->Arg(1000)->Iterations(50'000);
BENCHMARK(measure_asio_echo)
    ->ArgNames({"connections", "shared_buffer"})
    ->ArgsProduct({{1, 1000}, {0, 1}})
    ->Iterations(50'000);

}  // namespace
}  // namespace vrlog::io
