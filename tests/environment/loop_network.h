#pragma once

#include "io/network.h"

namespace vrlog::environment {

class Endpoint;
class SimulatedLoop;

// Adapts the Fabric and its endpoints to the io interfaces, for one event loop.
class LoopNetwork final : public io::Network {
 public:
  explicit LoopNetwork(SimulatedLoop& loop) : loop_(loop) {}

  // Listens on address.port of this machine, whatever address.host is.
  Result<std::unique_ptr<io::Listener>> listen_on(const io::Address& address, io::StreamKind kind,
                                                  AcceptCallback on_accept) override;
  std::unique_ptr<io::Stream> connect_to(const io::Address& address, io::StreamKind kind,
                                         io::StreamHandler& handler) override;
  std::unique_ptr<io::Stream> attach_socket(std::unique_ptr<io::Socket> socket,
                                            io::StreamHandler& handler) override;

 private:
  SimulatedLoop& loop_;
};

std::unique_ptr<io::Socket> make_socket(std::shared_ptr<Endpoint> endpoint);
Endpoint& get_socket_endpoint(io::Socket& socket);

}  // namespace vrlog::environment
