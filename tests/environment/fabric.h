#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "environment/scheduler.h"
#include "io/network.h"

namespace vrlog::environment {

class Endpoint;
class Machine;
class Process;
class SimulatedLoop;
struct Connection;

// May be changed at any time.
struct NetworkOptions {
  // One way. A connection stays in order, so only different connections overtake each other.
  DelayDistribution latency{.min = 50us, .max = 300us};
  // That a segment is split at a random byte. The remainder may be split again.
  double fragment_probability = 0.1;
  // That the connection is reset instead of delivering a segment.
  double reset_probability = 0;
  // The bytes of one direction that can be in flight or unread before the socket refuses output.
  std::size_t window_size = 256 * 1024;
  // Between attempts to deliver to a host that is partitioned away or powered off.
  DelayDistribution retransmission_delay{.min = 20ms, .max = 200ms};
  // After this long without a successful attempt, the sender's stream closes with kTimeout.
  Duration retransmission_timeout = 120s;
};

// Output at the moment when it leaves its process.
struct Transmission {
  std::uint64_t connection_id = 0;
  io::StreamKind kind = io::StreamKind::kClient;
  // Whether the sender called connect_to.
  bool is_from_initiator = false;
  const io::Address& source;
  const io::Address& destination;
  Bytes bytes;
};

struct Acceptor {
  SimulatedLoop& loop;
  io::Network::AcceptCallback on_accept;
};

// The TCP network between all machines. An address names a machine by its host; "127.0.0.1" and
// "localhost" name the caller's own. A port without a listener and an unknown host refuse.
class Fabric {
 public:
  using Tap = Function<void(const Transmission&)>;
  // Returns the bytes to deliver instead, if any. It runs after the tap.
  using Filter = Function<std::optional<Buffer>(const Transmission&)>;

  explicit Fabric(Scheduler& scheduler) : scheduler_(scheduler) {}

  NetworkOptions& get_options() { return options_; }
  // tap must not call into the World except through schedule_event.
  void set_tap(Tap tap) { tap_ = std::move(tap); }
  void set_filter(Filter filter) { filter_ = std::move(filter); }

  // Silently withholds what source sends to destination, until the link is unblocked. The other
  // direction of established connections continues; a new connection needs both.
  void set_link_blocked(const Machine& source, const Machine& destination, bool is_blocked);
  // Sets both directions.
  void set_partitioned(const Machine& first, const Machine& second, bool is_partitioned);
  // Sets both directions between machine and each other machine.
  void set_isolated(const Machine& machine, bool is_isolated);
  void heal_partitions() { blocked_links_.clear(); }

  // Both ends see a reset, and the bytes in flight are lost.
  void reset_connections(const Machine& first, const Machine& second);
  void reset_connection(std::uint64_t connection_id);
  // Returns the connections that neither end has closed.
  std::vector<std::uint64_t> list_open_connections() const;

  // The remaining functions serve the other classes of this library.
  Scheduler& get_scheduler() const { return scheduler_; }
  void add_machine(Machine& machine);
  Result<> add_acceptor(const io::Address& address, const std::shared_ptr<Acceptor>& acceptor);
  std::shared_ptr<Acceptor> find_acceptor(const io::Address& address) const;
  std::shared_ptr<Endpoint> open_connection(Process& process, io::Address address,
                                            io::StreamKind kind);
  void remove_connection(std::uint64_t connection_id) { connections_.erase(connection_id); }
  bool can_reach(const Machine* source, const Machine* destination) const;
  std::optional<Buffer> report_transmission(const Transmission& transmission);
  void close_sockets_of(const Process& process);
  void discard_segments_from(const Machine& machine);

 private:
  Scheduler& scheduler_;
  NetworkOptions options_;
  Tap tap_;
  Filter filter_;
  std::map<std::string, Machine*> machines_;
  // Never iterated, so the order of the pointers has no effect.
  std::set<std::pair<const Machine*, const Machine*>> blocked_links_;
  std::map<io::Address, std::weak_ptr<Acceptor>> acceptors_;
  std::map<std::uint64_t, Connection*> connections_;
  std::uint64_t next_connection_id_ = 1;
};

}  // namespace vrlog::environment
