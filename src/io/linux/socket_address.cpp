#include "io/linux/socket_address.h"

#include <netdb.h>
#include <netinet/tcp.h>

#include <array>
#include <cstring>

namespace vrlog::io {

void SocketAddress::set_port(std::uint16_t port) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  const in_port_t value = htons(port);
  std::memcpy(reinterpret_cast<char*>(&storage) + offsetof(sockaddr_in, sin_port), &value,
              sizeof(value));
}

Result<std::vector<SocketAddress>> resolve_address(const Address& address, Resolution resolution) {
  const addrinfo hints{
      .ai_flags = AI_NUMERICSERV | (resolution == Resolution::kNumericOnly ? AI_NUMERICHOST : 0),
      .ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  const int status =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &first);
  if (status != 0) {
    const bool has_no_address = status == EAI_NONAME || status == EAI_NODATA;
    return make_error(has_no_address ? ErrorCode::kNotFound : ErrorCode::kTimeout,
                      "resolve host={:?}: {}", address.host, ::gai_strerror(status));
  }
  std::vector<SocketAddress> results;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& result = results.emplace_back();
    result.size = entry->ai_addrlen;
    std::memcpy(&result.storage, entry->ai_addr, entry->ai_addrlen);
  }
  ::freeaddrinfo(first);
  std::ranges::sort(results, {}, [](const auto& result) { return result.storage.ss_family; });
  return results;
}

Address get_peer_address(int descriptor) {
  SocketAddress peer;
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (::getpeername(descriptor, peer.get_pointer(), &peer.size) != 0 ||
      ::getnameinfo(peer.get_pointer(), peer.size, host.data(), host.size(), port.data(),
                    port.size(), NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return {};
  }
  return {.host = host.data(), .port = static_cast<std::uint16_t>(std::atoi(port.data()))};
}

Result<Descriptor> open_tcp_socket(const SocketAddress& address) {
  Descriptor socket = TRY(own_descriptor(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "create",
      "socket"));
  const int enabled = 1;
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  // On outgoing sockets too: an ephemeral port then never keeps a listener from binding.
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  return socket;
}

void set_port_reuse(const Descriptor& socket, bool is_enabled) {
  const int value = static_cast<int>(is_enabled);
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEPORT, &value, sizeof(value));
}

}  // namespace vrlog::io
