#include "node/process/address_monitor.h"

#include <netdb.h>

#include <array>
#include <fstream>
#include <utility>

#include "base/node_problem.h"
#include "io/linux/host_resolver.h"
#include "node/config/stored_settings.h"
#include "node/config/values.h"

namespace vrlog::node {
namespace {

// After this time, the name counts as one that leads to the node through a proxy or NAT.
constexpr Duration kNameUpdateTimeout = 5min;

// Unlike getifaddrs, it needs no netlink socket, which vrlog.service forbids.
bool is_local_address(io::SocketAddress address) {
  address.set_port(0);
  const Result<io::Descriptor> socket = io::open_tcp_socket(address);
  return socket && ::bind(socket->get(), address.get_pointer(), address.size) == 0;
}

bool is_local_address(const std::string& ip_address) {
  const auto parsed = io::resolve_address({ip_address, 0}, io::Resolution::kNumericOnly);
  return parsed && is_local_address(parsed->front());
}

// Returns an empty string unless the last lookup of address has led to this machine.
std::string find_local_answer(const io::Address& address) {
  for (io::SocketAddress& answer : io::get_host_resolver().find_last_answer(address)) {
    std::array<char, NI_MAXHOST> text{};
    if (is_local_address(answer) && ::getnameinfo(answer.get_pointer(), answer.size, text.data(),
                                                  text.size(), nullptr, 0, NI_NUMERICHOST) == 0)
      return text.data();
  }
  return {};
}

}  // namespace

AddressMonitor::AddressMonitor(const NodeConfig& config)
    : address_(config.options.kafka_advertised_address),
      client_address_ttl_(config.client_address_ttl),
      path_(choose_data_directory(config.options) + "/client-address"),
      // Metadata tells clients of a change of such an address.
      is_finished_(is_ip_address(address_.host)) {
  if (is_finished_) return;
  start_lookup();
  std::string name;
  std::string previous_address;
  if (!(std::ifstream(path_) >> name >> previous_address) || name != address_.host ||
      is_local_address(previous_address))
    return;
  is_name_outdated_ = true;
  record_problem();
}

void AddressMonitor::poll_address(bool has_had_clients) {
  if (is_finished_) return;
  const MonotonicTime now = std::chrono::steady_clock::now();
  const std::string local_address = find_local_answer(address_);
  if (local_address.empty()) {
    is_finished_ = now - boot_time_ > kNameUpdateTimeout;
    if (!is_finished_) start_lookup();
    if (is_name_outdated_) record_problem();
  } else if (std::exchange(is_name_outdated_, false)) {
    record_problem();
  } else if (has_had_clients && now >= expiry_time_) {
    // Without the file, clients wait for their timeouts after the next change.
    std::ofstream(path_) << address_.host << ' ' << local_address << '\n';
    is_finished_ = true;
  }
}

void AddressMonitor::start_lookup() const {
  io::get_host_resolver().start_lookup(address_, nullptr, [](const auto& /*addresses*/) {});
}

void AddressMonitor::record_problem() {
  // Longer than the interval of poll_address.
  constexpr Duration kRenewalTimeout = 5s;
  expiry_time_ = std::chrono::steady_clock::now() + client_address_ttl_;
  record_process_problem(
      NodeProblem::kNewAddress,
      is_name_outdated_
          ? fmt::format("it has a new IP address, and takes no primaries until {} resolves to that",
                        address_.host)
          : fmt::format("it has a new IP address, and takes no primaries for "
                        "client_address_ttl={}, while clients can have the previous one cached",
                        format_duration(client_address_ttl_)),
      client_address_ttl_ + (is_name_outdated_ ? kRenewalTimeout : Duration{}));
}

}  // namespace vrlog::node
