#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/lifetime.h"
#include "net/connection.h"

namespace vrlog::net {

// Implements PeerNetwork. connection_manager.cpp has the life cycle of connections, and links.cpp
// the choice of the connection that each lane sends on.
class ConnectionManager final : public PeerNetwork, private ConnectionOwner {
 public:
  ConnectionManager(PeerIdentity identity, Shard shard, PeerOptions options, io::EventLoop& loop,
                    PeerHost& host);

  Result<> start_listening(const io::Address& address) override;
  void adopt_socket(std::unique_ptr<io::Socket> socket) override;
  void send_frame(NodeId node, Lane lane, Buffer frames) override;
  void prepare_connection(NodeId node, Lane lane) override;
  void send_reply(ConnectionId connection, Buffer frames) override;
  bool is_connected(NodeId node, Lane lane) const override;
  std::vector<NodeId> list_connected_nodes(Lane lane) const override;
  std::size_t get_queued_size(NodeId node, Lane lane) const override;
  std::optional<std::size_t> find_queued_size(ConnectionId connection) const override;
  void probe_address(const io::Address& address, ProbeCallback on_done) override;
  void set_cluster_id(ClusterId cluster_id) override;
  void stop_serving() override;
  PeerStatistics get_statistics() const override;

 private:
  enum class CloseCause : std::uint8_t { kLocalDecision, kFailure, kReset };

  // The sending side of one lane to one node.
  struct Link {
    NodeId node;
    Lane lane = Lane::kReplication;
    // Established, or outgoing and in its handshake.
    Connection* connection = nullptr;
    // Frames that wait for a connection.
    std::vector<Buffer> pending_frames;
    std::size_t pending_size = 0;
    // A loss is not reported yet, so all frames are dropped.
    bool is_failing = false;
    bool is_attempt_scheduled = false;
    bool is_logged_as_unreachable = false;
    Duration reconnect_delay{};
    MonotonicTime next_attempt_time;
    std::unique_ptr<io::Timer> attempt_timer;

    bool is_established() const { return connection != nullptr && connection->is_established; }
  };

  bool handle_hello(Connection& connection, Hello hello) override;
  Result<> handle_frame(Connection& connection, const format::Frame& frame) override;
  void handle_partial_frame(Connection& connection) override {
    host_.handle_partial_frame(
        {connection.remote.identity, *connection.remote.lane, connection.id});
  }
  void handle_invalid_input(Connection& connection, const Error& error) override;
  void handle_stream_close(Connection& connection, const Error& reason) override;
  void handle_message(Connection& connection, const StartSending& message);
  void handle_message(Connection& connection, const ClusterJoined& message);
  void handle_message(Connection& /*connection*/, const Keepalive& /*message*/) {}
  void handle_message(Connection& connection, const CloseNotice& message);

  Connection& add_connection();
  Connection& open_connection(const io::Address& address, NodeId node, std::optional<Lane> lane);
  void pass_to_shard(Connection& connection, std::uint32_t shard_index);
  void write_frames(Connection& connection, Buffer frames);
  void refuse_peer(Connection& connection, const PeerIdentity& peer, Error reason);
  void close_connection(Connection& connection, CloseCause cause, const Error& reason);
  // A copy, so that the caller may close connections. Closed ones stay valid, with a null stream.
  std::vector<Connection*> list_connections() const;
  void maintain_connections();
  void maintain_connection(Connection& connection);
  void log_repeatable_warning(const std::string& line);

  bool is_lane_open(Lane lane) const { return is_serving_ || lane == Lane::kRequest; }
  Link& get_link(NodeId node, Lane lane);
  Link* find_link_of(const Connection& connection);
  void attempt_connection(Link& link);
  bool can_send_on(const Connection& connection);
  bool reuse_connection(Link& link);
  void offer_connection(Connection& connection);
  void activate_link(Link& link, Connection& connection);
  void fail_link(Link& link, bool was_reset, const Error& reason);

  PeerIdentity identity_;
  const Shard shard_;
  const PeerOptions options_;
  const Duration maintenance_interval_ = options_.keepalive_interval / 4;
  io::EventLoop& loop_;
  PeerHost& host_;
  bool is_serving_ = true;
  Duration time_since_serving_{};
  ConnectionId last_connection_id_;
  std::uint64_t last_generation_ = 0;
  std::map<ConnectionId, std::unique_ptr<Connection>> connections_;
  std::map<std::pair<NodeId, Lane>, Link> links_;
  std::unique_ptr<io::Listener> listener_;
  std::unique_ptr<io::Timer> maintenance_timer_;
  std::set<std::string> recent_warnings_;
  MonotonicTime warning_expiry_time_;
  PeerStatistics statistics_;
  Lifetime lifetime_;
};

}  // namespace vrlog::net
