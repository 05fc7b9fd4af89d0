#include "kafka/server.h"

#include <deque>
#include <map>

#include "kafka/connection/connection.h"

namespace vrlog::kafka {
namespace {

// Bounds the work of one event-loop iteration when many connections need attention at once.
constexpr std::size_t kConnectionsPerIteration = 128;

using ConnectionMap = std::map<std::uint64_t, Connection>;

// Calls one method on each queued connection, a fixed delay after it was queued.
class DelayQueue {
 public:
  DelayQueue(io::EventLoop& loop, ConnectionMap& connections, Duration delay,
             void (Connection::*method)())
      : loop_(loop), connections_(connections), delay_(delay), method_(method) {}

  // extra_delay also postpones the connections that are queued later.
  void add_connection(std::uint64_t connection_id, Duration extra_delay = {}) {
    if (entries_.empty()) timer_->start_timer(delay_ + extra_delay);
    entries_.emplace_back(loop_.get_monotonic_time() + delay_ + extra_delay, connection_id);
  }

 private:
  void call_due_connections() {
    const MonotonicTime now = loop_.get_monotonic_time();
    for (std::size_t count = 0; !entries_.empty(); ++count) {
      const auto [due_time, connection_id] = entries_.front();
      if (due_time > now || count == kConnectionsPerIteration) {
        return timer_->start_timer(std::max<Duration>(due_time - now, 100us));
      }
      const auto connection = connections_.find(connection_id);
      if (connection != connections_.end()) (connection->second.*method_)();
      entries_.pop_front();
    }
  }

  io::EventLoop& loop_;
  ConnectionMap& connections_;
  Duration delay_;
  void (Connection::*method_)();
  std::deque<std::pair<MonotonicTime, std::uint64_t>> entries_;
  std::unique_ptr<io::Timer> timer_ = loop_.create_timer([this] { call_due_connections(); });
};

class ShardServer final : public Server, public ConnectionOwner {
 public:
  ShardServer(const ServerOptions& options, io::EventLoop& loop, vsr::RequestRouter& router,
              Backend& backend)
      : context_(options, loop, router, backend) {}

  void adopt_socket(std::unique_ptr<io::Socket> socket) override {
    if (connections_.size() >= context_.options.max_connection_count) {
      return refuse_connection(fmt::format("the shard has max_connection_count={} connections",
                                           context_.options.max_connection_count));
    }
    add_connection(std::move(socket), Session{.nonce = context_.loop.generate_random() | 1U});
  }

  void import_connection(std::unique_ptr<io::Socket> socket, const Buffer& session) override {
    Result<Session> decoded = format::parse_frame(session).and_then(format::decode_frame<Session>);
    if (!decoded) return refuse_connection("imported session: " + decoded.error().message);
    add_connection(std::move(socket), *std::move(decoded));
  }

  void export_connections(ExportCallback on_connection, Task on_done) override {
    on_exported_ = std::move(on_connection);
    on_export_done_ = std::move(on_done);
    // A consumer's first Fetch makes the successor query each of its partitions.
    constexpr Duration kMaxSpacing = 4ms;
    constexpr Duration kMaxExportDuration = 300ms;
    const Duration spacing =
        std::min(kMaxSpacing, kMaxExportDuration / (std::ssize(connections_) + 1));
    for (std::int64_t index = 0; const auto& [id, connection] : connections_)
      exports_.add_connection(id, index++ * spacing);
    context_.loop.defer_task(lifetime_.guard_callback([this] { check_export_done(); }));
  }

  void move_clients(std::set<NodeId> avoided_nodes, bool should_shed) override {
    const MonotonicTime now = context_.loop.get_monotonic_time();
    context_.migration.set_avoided_nodes(std::move(avoided_nodes), now);
    context_.migration.set_shedding(should_shed, now);
  }

  void expect_bootstrap_client(BootstrapClient client) override {
    context_.migration.expect_bootstrap_client(std::move(client));
  }

  const ServerStatistics& get_statistics() const override { return context_.statistics; }
  TrafficSample take_traffic_sample() override { return context_.traffic.take_sample(); }

  void schedule_timeout_check(std::uint64_t connection_id) override {
    timeout_checks_.add_connection(connection_id);
  }

  void schedule_input_retry(std::uint64_t connection_id) override {
    input_retries_.add_connection(connection_id);
  }

  void schedule_removal(std::uint64_t connection_id) override {
    context_.loop.defer_task(lifetime_.guard_callback([this, connection_id] {
      connections_.at(connection_id).export_connection(on_exported_);
      connections_.erase(connection_id);
      context_.statistics.connection_count = connections_.size();
      check_export_done();
    }));
  }

 private:
  void add_connection(std::unique_ptr<io::Socket> socket, Session session) {
    const std::uint64_t id = next_connection_id_++;
    connections_.try_emplace(id, id, context_, *this, std::move(socket), std::move(session));
    context_.statistics.connection_count = connections_.size();
    if (on_exported_) exports_.add_connection(id);
  }

  void refuse_connection(std::string_view reason) {
    ++context_.statistics.refused_connection_count;
    context_.log_refusal({.host = "unknown"}, reason);
  }

  void check_export_done() {
    if (connections_.empty() && on_export_done_) std::exchange(on_export_done_, nullptr)();
  }

  ServerContext context_;
  ConnectionMap connections_;
  std::uint64_t next_connection_id_ = 0;
  DelayQueue timeout_checks_{context_.loop, connections_, kTimeoutCheckInterval,
                             &Connection::check_timeouts};
  DelayQueue input_retries_{context_.loop, connections_, 5ms, &Connection::retry_input};
  DelayQueue exports_{context_.loop, connections_, 0ms, &Connection::start_export};
  ExportCallback on_exported_;
  Task on_export_done_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Server> create_server(const ServerOptions& options, io::EventLoop& loop,
                                      vsr::RequestRouter& router, Backend& backend) {
  return std::make_unique<ShardServer>(options, loop, router, backend);
}

}  // namespace vrlog::kafka
