#pragma once

#include <map>

#include "io/linux/socket_address.h"
#include "io/linux/worker_pool.h"

namespace vrlog::io {

// Resolves host names on its own threads. Concurrent requests for a host share one lookup, and the
// last answer is kept for the time in which name servers are slow or down. Thread-safe.
class HostResolver {
 public:
  using Addresses = std::vector<SocketAddress>;
  using Callback = Function<void(Result<Addresses>)>;

  // on_done runs under the resolver's lock, on any thread, unless cancel_lookups(owner) precedes.
  void start_lookup(const Address& address, const void* owner, Callback on_done);
  void cancel_lookups(const void* owner);
  // Returns the last answer for the host, which is empty if there is none.
  Addresses find_last_answer(const Address& address);
  // Returns the last answer, or else blocks for a lookup.
  Result<Addresses> resolve_now(const Address& address);
  Result<> reserve_thread() { return workers_.reserve_thread(); }

 private:
  struct Request {
    const void* owner = nullptr;
    std::uint16_t port = 0;
    Callback on_done;
  };
  struct Host {
    Addresses last_answer;
    std::vector<Request> requests;
    bool is_lookup_running = false;
  };

  Result<Addresses> look_up_host(const std::string& name);

  std::mutex mutex_;
  std::map<std::string, Host> hosts_;
  WorkerPool workers_{"vrlog-resolve", 32};
};

// The resolver of the process. It is never destroyed, so an exit waits for no lookup.
HostResolver& get_host_resolver();

}  // namespace vrlog::io
