#include "net/connection_manager.h"

#include "base/log.h"
#include "base/probe.h"

namespace vrlog::net {
namespace {

constexpr Duration kWarningInterval = 30s;
constexpr std::size_t kMaxWarningsPerInterval = 64;
// How long requests that peers sent before stop_serving can be answered.
constexpr Duration kReplyGracePeriod = 300ms;

}  // namespace

std::unique_ptr<PeerNetwork> PeerNetwork::create_network(PeerIdentity identity, Shard shard,
                                                         PeerOptions options, io::EventLoop& loop,
                                                         PeerHost& host) {
  return std::make_unique<ConnectionManager>(std::move(identity), shard, options, loop, host);
}

ConnectionManager::ConnectionManager(PeerIdentity identity, Shard shard, PeerOptions options,
                                     io::EventLoop& loop, PeerHost& host)
    : identity_(std::move(identity)),
      shard_(shard),
      options_(options),
      loop_(loop),
      host_(host),
      maintenance_timer_(loop.create_timer([this] { maintain_connections(); })) {}

Result<> ConnectionManager::start_listening(const io::Address& address) {
  listener_ = TRY(loop_.get_network().listen_on(
      address, io::StreamKind::kPeer, [this](auto socket) { adopt_socket(std::move(socket)); }));
  return {};
}

void ConnectionManager::adopt_socket(std::unique_ptr<io::Socket> socket) {
  if (!is_serving_) return;
  Connection& connection = add_connection();
  connection.stream = loop_.get_network().attach_socket(std::move(socket), connection);
}

void ConnectionManager::send_reply(ConnectionId connection, Buffer frames) {
  const auto found = connections_.find(connection);
  if (found != connections_.end()) write_frames(*found->second, std::move(frames));
}

void ConnectionManager::probe_address(const io::Address& address, ProbeCallback on_done) {
  open_connection(address, NodeId{}, std::nullopt).on_probe_done = std::move(on_done);
}

void ConnectionManager::set_cluster_id(ClusterId cluster_id) {
  if (std::exchange(identity_.cluster_id, cluster_id) == cluster_id) return;
  for (Connection* connection : list_connections()) {
    if (!connection->is_outgoing && !connection->is_established) continue;
    connection->send_message(ClusterJoined{cluster_id});
    const PeerIdentity& peer = connection->remote.identity;
    if (Result<> result = check_cluster(cluster_id, peer.cluster_id); !result) {
      refuse_peer(*connection, peer, std::move(result.error()));
    }
  }
}

void ConnectionManager::stop_serving() {
  is_serving_ = false;
  listener_.reset();
  for (Connection* connection : list_connections()) {
    if (connection->remote.lane == Lane::kRequest || connection->on_probe_done) continue;
    close_connection(*connection, CloseCause::kFailure, {});
  }
}

PeerStatistics ConnectionManager::get_statistics() const {
  PeerStatistics statistics = statistics_;
  statistics.connection_count = connections_.size();
  return statistics;
}

bool ConnectionManager::handle_hello(Connection& connection, Hello hello) {
  if (connection.is_outgoing) {
    hello.lane = connection.remote.lane;
  } else if (hello.lane && hello.shard_index % shard_.count != shard_.index) {
    pass_to_shard(connection, hello.shard_index % shard_.count);
    return false;
  } else {
    connection.send_message(Hello{identity_, shard_.index, hello.lane});
  }

  Result<> result = check_peer(identity_, hello.identity, connection.remote.identity.node_id,
                               connection.stream->get_certificate_name());
  if (!result && result.error().code == ErrorCode::kNotFound) {
    close_connection(connection, CloseCause::kLocalDecision, result.error());
  } else if (!result) {
    refuse_peer(connection, hello.identity, std::move(result.error()));
  } else if (!hello.lane) {
    ProbeCallback on_done = std::exchange(connection.on_probe_done, nullptr);
    close_connection(connection, CloseCause::kFailure, {});
    if (on_done) on_done(std::move(hello.identity));
  } else {
    connection.remote = std::move(hello);
    connection.is_established = true;
    offer_connection(connection);
  }
  return true;
}

Result<> ConnectionManager::handle_frame(Connection& connection, const format::Frame& frame) {
  const FormatVersion version = frame.envelope.version;
  const bool is_net_frame =
      format::get_frame_family(frame.envelope.type) == format::FrameFamily::kNet;
  const format::VersionRange versions =
      is_net_frame ? format::VersionRange{kHandshakeVersion, kHandshakeVersion}
                   : identity_.format_support.versions;
  if (!versions.contains(version)) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "frame type={:#x} has format version={}, outside the supported range={}",
                      frame.envelope.type, version, versions);
  }
  if (is_net_frame) {
    using Messages = std::variant<StartSending, ClusterJoined, Keepalive, CloseNotice>;
    return format::dispatch_frame<Messages>(
        frame, [&](const auto& message) { handle_message(connection, message); });
  }
  connection.time_since_use = {};
  statistics_.received_bytes += frame.bytes.size();
  return host_.handle_frame({connection.remote.identity, *connection.remote.lane, connection.id},
                            frame);
}

void ConnectionManager::handle_invalid_input(Connection& connection, const Error& error) {
  ++statistics_.invalid_frame_count;
  log_repeatable_warning(fmt::format("event=invalid_peer_frame peer={} host={:?} reason={:?}",
                                     connection.remote.identity.node_id,
                                     connection.stream->get_remote_address().host, error.message));
  // Only a Hello proves that the other side is a node, so this is never a refusal.
  close_connection(connection, CloseCause::kLocalDecision, {ErrorCode::kCorruption, error.message});
}

void ConnectionManager::handle_stream_close(Connection& connection, const Error& reason) {
  if (reason.code == ErrorCode::kPermissionDenied) {
    ++statistics_.refusal_count;
    log_repeatable_warning(fmt::format("event=peer_tls_refused host={:?} reason={:?}",
                                       connection.stream->get_remote_address().host,
                                       reason.message));
  }
  const bool was_reset = reason.code == ErrorCode::kUnavailable;
  close_connection(connection, was_reset ? CloseCause::kReset : CloseCause::kFailure, reason);
}

void ConnectionManager::handle_message(Connection& connection, const StartSending& message) {
  connection.generation = message.generation;
  const Hello& sender = connection.remote;
  for (Connection* other : list_connections()) {
    const Hello& remote = other->remote;
    if (remote.identity.node_id != sender.identity.node_id || remote.lane != sender.lane) continue;
    if (other->is_established && (remote.identity.process_id != sender.identity.process_id ||
                                  remote.shard_index != sender.shard_index)) {
      continue;
    }
    other->min_generation = std::max(other->min_generation, message.generation);
    if (other->generation != 0 && other->generation < other->min_generation) {
      hit_probe<"net.connection_superseded">();
      close_connection(*other, CloseCause::kLocalDecision,
                       {ErrorCode::kUnavailable, "the peer moved to another connection"});
    }
  }
}

void ConnectionManager::handle_message(Connection& connection, const ClusterJoined& message) {
  PeerIdentity& peer = connection.remote.identity;
  peer.cluster_id = message.cluster_id;
  if (Result<> result = check_cluster(identity_.cluster_id, peer.cluster_id); !result) {
    refuse_peer(connection, peer, std::move(result.error()));
  }
}

void ConnectionManager::handle_message(Connection& connection, const CloseNotice& /*message*/) {
  close_connection(connection, CloseCause::kFailure,
                   {ErrorCode::kUnavailable, "the peer ended the connection"});
}

Connection& ConnectionManager::add_connection() {
  if (connections_.empty()) maintenance_timer_->start_timer(maintenance_interval_);
  const ConnectionId id = ++last_connection_id_;
  ConnectionOwner& owner = *this;
  return *(connections_[id] = std::make_unique<Connection>(owner, id, options_.max_frame_size));
}

Connection& ConnectionManager::open_connection(const io::Address& address, NodeId node,
                                               std::optional<Lane> lane) {
  Connection& connection = add_connection();
  connection.is_outgoing = true;
  connection.remote.identity.node_id = node;
  connection.remote.lane = lane;
  connection.stream = loop_.get_network().connect_to(address, io::StreamKind::kPeer, connection);
  connection.send_message(Hello{identity_, shard_.index, lane});
  return connection;
}

void ConnectionManager::pass_to_shard(Connection& connection, std::uint32_t shard_index) {
  connection.stream->set_input_paused(true);
  loop_.defer_task(lifetime_.guard_callback([this, id = connection.id, shard_index] {
    if (const auto entry = connections_.extract(id)) {
      host_.pass_peer_socket(shard_index, entry.mapped()->stream->detach_socket());
    }
  }));
}

void ConnectionManager::write_frames(Connection& connection, Buffer frames) {
  if (connection.stream->get_queued_output_size() >= options_.max_queued_size) {
    hit_probe<"net.queue_overflow">();
    ++statistics_.queue_overflow_count;
    return close_connection(connection, CloseCause::kLocalDecision,
                            make_error(ErrorCode::kUnavailable, "the send queue reached {} bytes",
                                       options_.max_queued_size)
                                .value());
  }
  connection.time_since_output = {};
  connection.time_since_use = {};
  statistics_.sent_bytes += frames.size();
  connection.stream->write_buffer(std::move(frames));
}

void ConnectionManager::refuse_peer(Connection& connection, const PeerIdentity& peer,
                                    Error reason) {
  ++statistics_.refusal_count;
  reason.message =
      fmt::format("node {} (vrlog {:?}) at {:?} is refused: {}", peer.node_id, peer.build_version,
                  fmt::format("{}", peer.advertised_address), reason.message);
  log_repeatable_warning(
      fmt::format("event=peer_refused peer={} reason={:?}", peer.node_id, reason.message));
  close_connection(connection, CloseCause::kLocalDecision, reason);
}

void ConnectionManager::close_connection(Connection& connection, CloseCause cause,
                                         const Error& reason) {
  if (connection.on_probe_done) {
    loop_.defer_task(
        lifetime_.guard_callback([on_done = std::move(connection.on_probe_done), reason]() mutable {
          on_done(tl::make_unexpected(reason));
        }));
  }
  if (!connection.is_outgoing && connection.remote.lane == Lane::kRequest) {
    loop_.defer_task(lifetime_.guard_callback(
        [this, id = connection.id] { host_.handle_requester_closed(id); }));
  }
  if (Link* link = find_link_of(connection)) fail_link(*link, cause == CloseCause::kReset, reason);
  if (cause == CloseCause::kLocalDecision) connection.send_message(CloseNotice{});
  connection.stream.reset();
  // The task only keeps the object alive until the callers have returned.
  loop_.defer_task([closed = std::move(connections_.extract(connection.id).mapped())] {});
}

std::vector<Connection*> ConnectionManager::list_connections() const {
  std::vector<Connection*> connections;
  connections.reserve(connections_.size());
  for (const auto& [id, connection] : connections_) connections.push_back(connection.get());
  return connections;
}

void ConnectionManager::maintain_connections() {
  if (!is_serving_) time_since_serving_ += maintenance_interval_;
  for (Connection* connection : list_connections()) maintain_connection(*connection);
  if (!connections_.empty()) maintenance_timer_->start_timer(maintenance_interval_);
}

void ConnectionManager::maintain_connection(Connection& connection) {
  if (connection.stream->is_resolving()) return;
  for (Duration* time : {&connection.age, &connection.time_since_input,
                         &connection.time_since_output, &connection.time_since_use}) {
    *time += maintenance_interval_;
  }
  const auto close_because = [&](const char* reason) {
    close_connection(connection, CloseCause::kLocalDecision, {ErrorCode::kTimeout, reason});
  };
  if (!connection.is_established) {
    if (connection.age > options_.handshake_timeout) close_because("the handshake timed out");
  } else if (connection.time_since_input > options_.receive_timeout) {
    hit_probe<"net.receive_timeout">();
    close_because("nothing was received within receive_timeout");
  } else if (connection.is_outgoing && connection.time_since_use > options_.idle_timeout) {
    close_because("the connection was idle");
  } else if (!connection.is_outgoing && time_since_serving_ > kReplyGracePeriod) {
    close_because("a successor process serves this node");
  } else if (connection.time_since_output >= options_.keepalive_interval) {
    connection.send_message(Keepalive{});
  }
}

// A refused peer reconnects several times a second.
void ConnectionManager::log_repeatable_warning(const std::string& line) {
  if (const MonotonicTime now = loop_.get_monotonic_time(); now >= warning_expiry_time_) {
    warning_expiry_time_ = now + kWarningInterval;
    recent_warnings_.clear();
  }
  if (recent_warnings_.size() < kMaxWarningsPerInterval && recent_warnings_.insert(line).second) {
    log_warning("{}", line);
  }
}

}  // namespace vrlog::net
