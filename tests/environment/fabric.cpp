#include "environment/fabric.h"

#include "environment/endpoint.h"
#include "environment/simulated_loop.h"

namespace vrlog::environment {

void Fabric::set_link_blocked(const Machine& source, const Machine& destination, bool is_blocked) {
  if (is_blocked) {
    blocked_links_.emplace(&source, &destination);
  } else {
    blocked_links_.erase({&source, &destination});
  }
}

void Fabric::set_partitioned(const Machine& first, const Machine& second, bool is_partitioned) {
  set_link_blocked(first, second, is_partitioned);
  set_link_blocked(second, first, is_partitioned);
}

void Fabric::set_isolated(const Machine& machine, bool is_isolated) {
  for (const auto& [host, other] : machines_) {
    if (other != &machine) set_partitioned(machine, *other, is_isolated);
  }
}

void Fabric::reset_connections(const Machine& first, const Machine& second) {
  for (const auto& [connection_id, connection] : connections_) {
    for (const Endpoint& endpoint : connection->endpoints) {
      if (endpoint.machine == &first && endpoint.get_peer().machine == &second) {
        reset_connection(connection_id);
      }
    }
  }
}

void Fabric::reset_connection(std::uint64_t connection_id) {
  const auto entry = connections_.find(connection_id);
  if (entry == connections_.end()) return;
  for (Endpoint& endpoint : entry->second->endpoints) {
    endpoint.abort_endpoint(ErrorCode::kUnavailable, "Connection reset by peer");
  }
}

std::vector<std::uint64_t> Fabric::list_open_connections() const {
  std::vector<std::uint64_t> connection_ids;
  for (const auto& [connection_id, connection] : connections_) {
    if (std::ranges::all_of(connection->endpoints, &Endpoint::is_open)) {
      connection_ids.push_back(connection_id);
    }
  }
  return connection_ids;
}

void Fabric::add_machine(Machine& machine) {
  const bool is_new = machines_.emplace(machine.get_host(), &machine).second;
  CHECK(is_new, "host={} already exists", machine.get_host());
}

Result<> Fabric::add_acceptor(const io::Address& address,
                              const std::shared_ptr<Acceptor>& acceptor) {
  if (find_acceptor(address)) {
    return make_error(ErrorCode::kUnavailable, "address={}: Address already in use", address);
  }
  acceptors_[address] = acceptor;
  return {};
}

std::shared_ptr<Acceptor> Fabric::find_acceptor(const io::Address& address) const {
  const auto entry = acceptors_.find(address);
  std::shared_ptr<Acceptor> acceptor = entry != acceptors_.end() ? entry->second.lock() : nullptr;
  return acceptor && acceptor->loop.get_process().is_alive() ? acceptor : nullptr;
}

std::shared_ptr<Endpoint> Fabric::open_connection(Process& process, io::Address address,
                                                  io::StreamKind kind) {
  constexpr std::uint64_t kEphemeralPortBit = 0x8000;
  Machine& machine = process.get_machine();
  const bool is_loopback = address.host == "127.0.0.1" || address.host == "localhost";
  if (is_loopback && !machines_.contains(address.host)) address.host = machine.get_host();

  const auto connection = std::make_shared<Connection>(*this, next_connection_id_++, kind);
  connections_[connection->id] = connection.get();
  auto& [initiator, responder] = connection->endpoints;
  initiator.machine = &machine;
  initiator.process = &process;
  initiator.address = {machine.get_host(),
                       static_cast<std::uint16_t>(connection->id | kEphemeralPortBit)};
  if (machines_.contains(address.host)) responder.machine = machines_[address.host];
  responder.address = std::move(address);
  if (process.is_alive()) initiator.start_handshake();
  return {connection, &initiator};
}

bool Fabric::can_reach(const Machine* source, const Machine* destination) const {
  if (source == nullptr || destination == nullptr) return true;
  return destination->is_powered() && !blocked_links_.contains({source, destination});
}

std::optional<Buffer> Fabric::report_transmission(const Transmission& transmission) {
  if (tap_) tap_(transmission);
  return filter_ ? filter_(transmission) : std::nullopt;
}

void Fabric::close_sockets_of(const Process& process) {
  for (const auto& [connection_id, connection] : connections_) {
    for (Endpoint& endpoint : connection->endpoints) {
      if (endpoint.process == &process) endpoint.close_endpoint();
    }
  }
}

void Fabric::discard_segments_from(const Machine& machine) {
  for (const auto& [connection_id, connection] : connections_) {
    for (Endpoint& endpoint : connection->endpoints) {
      if (endpoint.machine == &machine) endpoint.lose_power();
    }
  }
}

}  // namespace vrlog::environment
