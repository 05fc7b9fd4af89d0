#include "environment/loop_network.h"

#include "environment/endpoint.h"
#include "environment/fabric.h"
#include "environment/simulated_loop.h"

namespace vrlog::environment {
namespace {

struct SimulatedSocket final : io::Socket {
  explicit SimulatedSocket(std::shared_ptr<Endpoint> endpoint) : endpoint(std::move(endpoint)) {}
  ~SimulatedSocket() override {
    if (endpoint) endpoint->close_endpoint();
  }

  std::shared_ptr<Endpoint> endpoint;
};

class SimulatedStream final : public io::Stream {
 public:
  explicit SimulatedStream(std::shared_ptr<Endpoint> endpoint) : socket_(std::move(endpoint)) {}

  void write_bytes(Bytes bytes) override { get_endpoint().queue_output(bytes); }
  void write_buffer(Buffer buffer) override { get_endpoint().queue_output(buffer); }
  std::size_t get_queued_output_size() const override { return get_endpoint().get_output_size(); }
  bool poll_writable() override { return get_endpoint().poll_writable(); }
  void set_input_paused(bool is_paused) override { get_endpoint().set_input_paused(is_paused); }
  bool has_peer_closed() const override { return !get_endpoint().is_open(); }
  bool has_unread_input() const override { return get_endpoint().has_unread_input(); }
  io::Address get_remote_address() const override { return get_endpoint().get_peer().address; }

  std::size_t measure_undelivered_size() const override {
    return get_queued_output_size() + get_endpoint().get_used_window_size();
  }

  std::optional<std::string> get_certificate_name() const override {
    Machine* machine = get_endpoint().get_peer().machine;
    return machine != nullptr ? machine->get_options().certificate_name : std::nullopt;
  }

  std::unique_ptr<io::Socket> detach_socket() override {
    get_endpoint().detach_handler();
    return make_socket(std::move(socket_.endpoint));
  }

 private:
  Endpoint& get_endpoint() const {
    CHECK(socket_.endpoint, "the stream was used after detach_socket");
    return *socket_.endpoint;
  }

  SimulatedSocket socket_;
};

struct SimulatedListener final : io::Listener {
  std::shared_ptr<Acceptor> acceptor;
};

}  // namespace

std::unique_ptr<io::Socket> make_socket(std::shared_ptr<Endpoint> endpoint) {
  return std::make_unique<SimulatedSocket>(std::move(endpoint));
}

Endpoint& get_socket_endpoint(io::Socket& socket) {
  return *dynamic_cast<SimulatedSocket&>(socket).endpoint;
}

Result<std::unique_ptr<io::Listener>> LoopNetwork::listen_on(const io::Address& address,
                                                             io::StreamKind /*kind*/,
                                                             AcceptCallback on_accept) {
  const Machine& machine = loop_.get_process().get_machine();
  auto listener = std::make_unique<SimulatedListener>();
  listener->acceptor = std::make_shared<Acceptor>(loop_, std::move(on_accept));
  TRY(machine.get_fabric().add_acceptor({machine.get_host(), address.port}, listener->acceptor));
  return listener;
}

std::unique_ptr<io::Stream> LoopNetwork::connect_to(const io::Address& address, io::StreamKind kind,
                                                    io::StreamHandler& handler) {
  Process& process = loop_.get_process();
  Fabric& fabric = process.get_machine().get_fabric();
  return attach_socket(make_socket(fabric.open_connection(process, address, kind)), handler);
}

std::unique_ptr<io::Stream> LoopNetwork::attach_socket(std::unique_ptr<io::Socket> socket,
                                                       io::StreamHandler& handler) {
  std::shared_ptr<Endpoint> endpoint = std::move(dynamic_cast<SimulatedSocket&>(*socket).endpoint);
  endpoint->attach_handler(loop_, handler);
  return std::make_unique<SimulatedStream>(std::move(endpoint));
}

}  // namespace vrlog::environment
