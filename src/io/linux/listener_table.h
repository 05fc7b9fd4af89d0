#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "io/linux/descriptor.h"
#include "io/network.h"

namespace vrlog::io {

// The listening sockets of a process. A socket stays open while the table holds it, so connections
// wait in its backlog between one process's last accept and its successor's first. Thread-safe.
class ListenerTable {
 public:
  // Returns a duplicate of the non-blocking socket for address, and binds it first if necessary.
  Result<Descriptor> open_listener(const Address& address);

  // Sets SO_REUSEPORT on the socket for address, if that is open.
  void set_port_reuse(const Address& address, bool is_enabled);

  // Offers a predecessor's socket to a later open_listener.
  void inherit_listener(const Address& address, Descriptor socket);
  // Closes the inherited sockets that open_listener was not asked for.
  void close_unused_listeners();
  void close_listeners();

  std::vector<Address> get_addresses() const;

  // Counts the connections that were accepted as StreamKind::kClient.
  void count_client() { ++client_count_; }
  std::uint64_t get_client_count() const { return client_count_; }

 private:
  std::atomic<std::uint64_t> client_count_ = 0;
  mutable std::mutex mutex_;
  std::map<Address, Descriptor> sockets_;
  std::map<Address, Descriptor> inherited_sockets_;
};

}  // namespace vrlog::io
