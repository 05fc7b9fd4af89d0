#include "io/linux/host_resolver.h"

#include "base/node_problem.h"

namespace vrlog::io {
namespace {

constexpr Duration kMaxUnreportedLatency = 1s;
constexpr Duration kProblemLifetime = 1min;

HostResolver::Addresses replace_ports(HostResolver::Addresses addresses, std::uint16_t port) {
  for (SocketAddress& address : addresses) address.set_port(port);
  return addresses;
}

}  // namespace

void HostResolver::start_lookup(const Address& address, const void* owner, Callback on_done) {
  const std::lock_guard lock(mutex_);
  if (const Result<> reserved = reserve_thread(); !reserved)
    return on_done(tl::make_unexpected(reserved.error()));
  Host& host = hosts_[address.host];
  host.requests.push_back({owner, address.port, std::move(on_done)});
  if (std::exchange(host.is_lookup_running, true)) return;
  workers_.enqueue_task([this, &host, name = address.host] {
    const Result<Addresses> answer = look_up_host(name);
    const std::lock_guard answer_lock(mutex_);
    host.is_lookup_running = false;
    for (Request& request : std::exchange(host.requests, {})) {
      request.on_done(answer ? replace_ports(*answer, request.port) : answer);
    }
  });
}

void HostResolver::cancel_lookups(const void* owner) {
  const std::lock_guard lock(mutex_);
  for (auto& [name, host] : hosts_) {
    std::erase_if(host.requests, [&](const Request& request) { return request.owner == owner; });
  }
}

HostResolver::Addresses HostResolver::find_last_answer(const Address& address) {
  const std::lock_guard lock(mutex_);
  return replace_ports(hosts_[address.host].last_answer, address.port);
}

Result<HostResolver::Addresses> HostResolver::resolve_now(const Address& address) {
  if (Addresses addresses = find_last_answer(address); !addresses.empty()) return addresses;
  return replace_ports(TRY(look_up_host(address.host)), address.port);
}

Result<HostResolver::Addresses> HostResolver::look_up_host(const std::string& name) {
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  Result<Addresses> answer = resolve_address({.host = name}, Resolution::kBlocking);
  const Duration latency = std::chrono::steady_clock::now() - start_time;
  const bool is_answered = answer || answer.error().code == ErrorCode::kNotFound;
  if (!is_answered) {
    record_process_problem(NodeProblem::kNameResolution,
                           "no name server answers: " + answer.error().message, kProblemLifetime);
  } else if (latency > kMaxUnreportedLatency) {
    record_process_problem(
        NodeProblem::kNameResolution,
        fmt::format("its name servers took {} ms to resolve host={:?}", latency / 1ms, name),
        kProblemLifetime);
  }
  const std::lock_guard lock(mutex_);
  Addresses& last_answer = hosts_[name].last_answer;
  if (is_answered) last_answer = answer.value_or(Addresses());
  if (!last_answer.empty()) answer = last_answer;
  return answer;
}

HostResolver& get_host_resolver() {
  static HostResolver& resolver = *new HostResolver;
  return resolver;
}

}  // namespace vrlog::io
