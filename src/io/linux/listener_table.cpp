#include "io/linux/listener_table.h"

#include <fcntl.h>

#include <climits>

#include "io/linux/host_resolver.h"

namespace vrlog::io {
namespace {

Result<Descriptor> bind_listener(const Address& address) {
  const std::string name = fmt::format("{}", address);
  SocketAddress local = TRY(get_host_resolver().resolve_now(address)).front();
  Descriptor socket = TRY(open_tcp_socket(local));
  // The kernel lowers the backlog to net.core.somaxconn.
  if (::bind(socket.get(), local.get_pointer(), local.size) != 0 ||
      ::listen(socket.get(), INT_MAX) != 0) {
    return make_system_error("listen on", name);
  }
  return socket;
}

}  // namespace

Result<Descriptor> ListenerTable::open_listener(const Address& address) {
  const std::lock_guard lock(mutex_);
  sockets_.insert(inherited_sockets_.extract(address));
  if (!sockets_.contains(address)) sockets_.emplace(address, TRY(bind_listener(address)));
  return own_descriptor(::fcntl(sockets_.at(address).get(), F_DUPFD_CLOEXEC, 0), "duplicate",
                        "listening socket");
}

void ListenerTable::set_port_reuse(const Address& address, bool is_enabled) {
  const std::lock_guard lock(mutex_);
  const auto found = sockets_.find(address);
  if (found != sockets_.end()) io::set_port_reuse(found->second, is_enabled);
}

void ListenerTable::inherit_listener(const Address& address, Descriptor socket) {
  const std::lock_guard lock(mutex_);
  inherited_sockets_[address] = std::move(socket);
}

void ListenerTable::close_unused_listeners() {
  const std::lock_guard lock(mutex_);
  inherited_sockets_.clear();
}

void ListenerTable::close_listeners() {
  const std::lock_guard lock(mutex_);
  sockets_.clear();
}

std::vector<Address> ListenerTable::get_addresses() const {
  const std::lock_guard lock(mutex_);
  std::vector<Address> addresses;
  addresses.reserve(sockets_.size());
  for (const auto& [address, socket] : sockets_) addresses.push_back(address);
  return addresses;
}

}  // namespace vrlog::io
