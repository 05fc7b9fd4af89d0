#pragma once

#include <sys/socket.h>

#include <vector>

#include "io/linux/descriptor.h"
#include "io/network.h"

namespace vrlog::io {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  void set_port(std::uint16_t port);
};

enum class Resolution : std::uint8_t { kNumericOnly, kBlocking };

// Returns at least one address, with the IPv4 addresses first. Fails with kNotFound if the host has
// no address, and with kTimeout if that is unknown.
Result<std::vector<SocketAddress>> resolve_address(const Address& address, Resolution resolution);

// Returns an empty address if the socket is not connected.
Address get_peer_address(int descriptor);

// Returns a non-blocking socket without Nagle's algorithm. Accepted sockets inherit its options.
Result<Descriptor> open_tcp_socket(const SocketAddress& address);

void set_port_reuse(const Descriptor& socket, bool is_enabled);

}  // namespace vrlog::io
