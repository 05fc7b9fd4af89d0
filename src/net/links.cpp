#include "base/log.h"
#include "base/probe.h"
#include "net/connection_manager.h"

namespace vrlog::net {

void ConnectionManager::send_frame(NodeId node, Lane lane, Buffer frames) {
  Link& link = get_link(node, lane);
  if (link.is_established()) return write_frames(*link.connection, std::move(frames));
  if (link.is_failing || !is_lane_open(lane)) return;
  if (link.pending_size >= options_.max_queued_size) {
    ++statistics_.queue_overflow_count;
    const Error reason{ErrorCode::kUnavailable, "the send queue filled before a connection opened"};
    if (link.connection == nullptr) return fail_link(link, false, reason);
    return close_connection(*link.connection, CloseCause::kLocalDecision, reason);
  }
  link.pending_size += frames.size();
  link.pending_frames.push_back(std::move(frames));
  if (link.connection == nullptr && !std::exchange(link.is_attempt_scheduled, true)) {
    link.attempt_timer->start_timer(
        std::max(link.next_attempt_time - loop_.get_monotonic_time(), Duration{}));
  }
}

void ConnectionManager::prepare_connection(NodeId node, Lane lane) {
  send_frame(node, lane, format::encode_frame(Keepalive{}, kHandshakeVersion));
}

bool ConnectionManager::is_connected(NodeId node, Lane lane) const {
  const auto found = links_.find({node, lane});
  return found != links_.end() && found->second.is_established();
}

std::vector<NodeId> ConnectionManager::list_connected_nodes(Lane lane) const {
  std::vector<NodeId> nodes;
  for (const auto& [key, link] : links_) {
    if (link.lane == lane && link.is_established()) nodes.push_back(link.node);
  }
  return nodes;
}

std::size_t ConnectionManager::get_queued_size(NodeId node, Lane lane) const {
  const auto found = links_.find({node, lane});
  if (found == links_.end()) return 0;
  const Link& link = found->second;
  return link.is_established() ? link.connection->stream->get_queued_output_size()
                               : link.pending_size;
}

std::optional<std::size_t> ConnectionManager::find_queued_size(ConnectionId connection) const {
  const auto found = connections_.find(connection);
  if (found == connections_.end() || !found->second->stream) return std::nullopt;
  return found->second->stream->get_queued_output_size();
}

ConnectionManager::Link& ConnectionManager::get_link(NodeId node, Lane lane) {
  Link& link = links_[{node, lane}];
  if (!link.attempt_timer) {
    link.node = node;
    link.lane = lane;
    link.next_attempt_time = loop_.get_monotonic_time();
    link.attempt_timer = loop_.create_timer([this, &link] { attempt_connection(link); });
  }
  return link;
}

ConnectionManager::Link* ConnectionManager::find_link_of(const Connection& connection) {
  if (!connection.remote.lane) return nullptr;
  const auto found = links_.find({connection.remote.identity.node_id, *connection.remote.lane});
  return found != links_.end() && found->second.connection == &connection ? &found->second
                                                                          : nullptr;
}

void ConnectionManager::attempt_connection(Link& link) {
  link.is_attempt_scheduled = false;
  if (link.pending_frames.empty() || !is_lane_open(link.lane) || reuse_connection(link)) return;
  if (const std::optional<io::Address> address = host_.find_peer_address(link.node)) {
    link.connection = &open_connection(*address, link.node, link.lane);
  } else {
    fail_link(link, false, {ErrorCode::kNotFound, "the node has no known address"});
  }
}

// Sharing a connection lets each direction carry the other's TCP acknowledgements. It must lead to
// the process and shard that a new connection would reach.
bool ConnectionManager::can_send_on(const Connection& connection) {
  const Hello& remote = connection.remote;
  return connection.is_established && remote.lane != Lane::kRequest &&
         remote.shard_index == shard_.index && remote.identity.cluster_id == identity_.cluster_id &&
         remote.identity.node_id != identity_.node_id &&
         host_.find_peer_address(remote.identity.node_id) == remote.identity.advertised_address;
}

bool ConnectionManager::reuse_connection(Link& link) {
  for (const auto& [id, connection] : connections_) {
    if (connection->remote.identity.node_id == link.node && connection->remote.lane == link.lane &&
        can_send_on(*connection)) {
      activate_link(link, *connection);
      return true;
    }
  }
  return false;
}

void ConnectionManager::offer_connection(Connection& connection) {
  if (connection.is_outgoing) return activate_link(*find_link_of(connection), connection);
  if (!can_send_on(connection)) return;
  const NodeId node = connection.remote.identity.node_id;
  // The peer is reachable again, so its other lanes need not wait for their back-off.
  for (auto entry = links_.lower_bound({node, {}});
       entry != links_.end() && entry->second.node == node; ++entry) {
    entry->second.next_attempt_time = loop_.get_monotonic_time();
    if (entry->second.is_attempt_scheduled) entry->second.attempt_timer->start_timer({});
  }

  Link& link = get_link(node, *connection.remote.lane);
  if (link.is_established() || link.is_failing) return;
  if (link.connection != nullptr) {
    // Both sides connected at once. They keep the connection that the lower node ID opened.
    hit_probe<"net.simultaneous_connect">();
    if (identity_.node_id < node && !link.connection->stream->is_resolving()) return;
    close_connection(*std::exchange(link.connection, nullptr), CloseCause::kLocalDecision, {});
  }
  activate_link(link, connection);
}

void ConnectionManager::activate_link(Link& link, Connection& connection) {
  const PeerIdentity& peer = connection.remote.identity;
  log_info("event=peer_connected shard={} peer={} lane={} version={:?}", shard_.index, link.node,
           format::get_enumerator_name(link.lane), peer.build_version);
  link.connection = &connection;
  link.is_logged_as_unreachable = false;
  link.pending_size = 0;
  connection.send_message(StartSending{++last_generation_});
  for (Buffer& frames : std::exchange(link.pending_frames, {})) {
    write_frames(connection, std::move(frames));
    if (!connection.stream) return;
  }
  host_.handle_connected(peer, link.lane);
}

void ConnectionManager::fail_link(Link& link, bool was_reset, const Error& reason) {
  const Disconnection disconnection{.node = link.node,
                                    .lane = link.lane,
                                    .was_reset = was_reset,
                                    .was_connected = link.is_established()};
  // A connection that fails right after its handshake counts as a failed attempt.
  const bool was_stable = link.is_established() && link.connection->age > maintenance_interval_;
  link.reconnect_delay = was_stable
                             ? Duration{}
                             : std::clamp(2 * link.reconnect_delay, options_.min_reconnect_delay,
                                          options_.max_reconnect_delay);
  link.next_attempt_time = loop_.get_monotonic_time() + link.reconnect_delay;
  if (disconnection.was_connected) ++statistics_.disconnection_count;
  link.connection = nullptr;
  link.pending_frames.clear();
  link.pending_size = 0;
  if (!is_lane_open(link.lane)) return;
  if (!std::exchange(link.is_logged_as_unreachable, !disconnection.was_connected)) {
    log_info("event={} shard={} peer={} lane={} reason={:?}",
             disconnection.was_connected ? "peer_disconnected" : "peer_unreachable", shard_.index,
             link.node, format::get_enumerator_name(link.lane), reason.message);
  }
  link.is_failing = true;
  loop_.defer_task(lifetime_.guard_callback([this, &link, disconnection] {
    link.is_failing = false;
    if (!is_lane_open(link.lane)) return;
    host_.handle_disconnected(disconnection);
    if (!link.is_failing) reuse_connection(link);
  }));
}

}  // namespace vrlog::net
