#include "kafka/server.h"

#include <deque>
#include <map>

#include "kafka/connection/connection.h"

namespace vrlog::kafka {
namespace {

// Bounds the work of one event-loop iteration when many connections need attention at once.
constexpr std::size_t kConnectionsPerIteration = 128;
// Bounds the search for the next connection to move.
constexpr std::size_t kDetachmentCandidateCount = 64;
// Each costs two event loops about 10 us.
constexpr std::size_t kDetachmentsPerInterval = 8;
constexpr Duration kDetachmentInterval = 1ms;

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
    if (!reserve_connection()) {
      return refuse_connection(
          fmt::format("the node has the {} connections that max_connection_count allows",
                      context_.options.max_connection_count));
    }
    add_new_connection(std::move(socket), Session{.nonce = context_.loop.generate_random() | 1U});
  }

  void import_connection(std::unique_ptr<io::Socket> socket, const Buffer& session) override {
    Result<Session> decoded = format::parse_frame(session).and_then(format::decode_frame<Session>);
    if (!decoded) return refuse_connection("imported session: " + decoded.error().message);
    add_new_connection(std::move(socket), *std::move(decoded));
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

  void detach_connections(double fraction, DetachCallback on_connection) override {
    on_detached_ = std::make_shared<DetachCallback>(std::move(on_connection));
    remaining_detachment_count_ =
        static_cast<std::size_t>(fraction * static_cast<double>(connections_.size()));
    detachment_candidate_count_ = fraction < 1 ? kDetachmentCandidateCount : 1;
    start_detachments();
  }

  void cancel_detaching() override {
    on_detached_.reset();
    remaining_detachment_count_ = 0;
  }

  void attach_connection(std::unique_ptr<DetachedConnection> connection) override {
    add_connection(std::move(static_cast<ConnectionState&>(*connection)));
  }

  void move_clients(std::set<NodeId> avoided_nodes, bool should_shed) override {
    const MonotonicTime now = context_.loop.get_monotonic_time();
    context_.migration.set_avoided_nodes(std::move(avoided_nodes), now);
    context_.migration.set_shedding(should_shed, now);
  }

  void close_idle_producers() override {
    // A client can reconnect before it has the new leaders.
    const MonotonicTime max_accept_time = context_.loop.get_monotonic_time() - 1s;
    for (auto& [id, connection] : connections_) {
      const ClientHints& hints = connection.get_hints();
      if (hints.is_unsequenced_producer() && hints.has_software_name() &&
          connection.is_between_requests() && connection.get_accept_time() < max_accept_time)
        connection.handle_close({ErrorCode::kUnavailable, "the node is stopping"});
    }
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
      if (!connections_.at(connection_id).finish_removal(on_exported_)) return;
      connections_.erase(connection_id);
      update_connection_count();
      check_export_done();
    }));
  }

 private:
  // Counts the next connection in one atomic step, because other loops adopt sockets concurrently.
  bool reserve_connection() {
    std::atomic_uint64_t& node_count = *context_.options.node_connection_count;
    std::uint64_t count = node_count;
    do {
      if (count >= context_.options.max_connection_count) return false;
    } while (!node_count.compare_exchange_weak(count, count + 1));
    ++context_.statistics.connection_count;
    return true;
  }

  void update_connection_count() {
    const std::uint64_t count = connections_.size();
    *context_.options.node_connection_count +=
        count - std::exchange(context_.statistics.connection_count, count);
  }

  ConnectionMap::iterator find_connection_after(std::uint64_t id) {
    const auto next = connections_.upper_bound(id);
    return next != connections_.end() ? next : connections_.begin();
  }

  // Prefers a tailing consumer. A producer would wait for its move, and on a frontend for two more
  // hops with each append.
  ConnectionMap::iterator choose_detached_connection() {
    const auto first = find_connection_after(last_detached_id_);
    auto candidate = first;
    for (std::size_t index = 0; index < detachment_candidate_count_; ++index) {
      if (candidate->second.is_tailing()) return candidate;
      candidate = find_connection_after(candidate->first);
    }
    return first;
  }

  void start_detachments() {
    const std::size_t count = std::min(remaining_detachment_count_, kDetachmentsPerInterval);
    for (std::size_t index = 0; index < count && !connections_.empty(); ++index) {
      const auto next = choose_detached_connection();
      last_detached_id_ = next->first;
      next->second.start_detaching(on_detached_);
    }
    remaining_detachment_count_ -= count;
    if (remaining_detachment_count_ > 0) detachment_timer_->start_timer(kDetachmentInterval);
  }

  void add_new_connection(std::unique_ptr<io::Socket> socket, Session session) {
    add_connection(
        ConnectionState(std::move(socket), std::move(session), context_.loop.get_monotonic_time()));
  }

  void add_connection(ConnectionState state) {
    const std::uint64_t id = next_connection_id_++;
    connections_.try_emplace(id, id, context_, *this, std::move(state));
    update_connection_count();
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
  std::shared_ptr<DetachCallback> on_detached_;
  std::size_t remaining_detachment_count_ = 0;
  std::size_t detachment_candidate_count_ = 1;
  std::uint64_t last_detached_id_ = 0;
  std::unique_ptr<io::Timer> detachment_timer_ =
      context_.loop.create_timer([this] { start_detachments(); });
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
