#pragma once

#include <memory>
#include <optional>

#include "format/envelope.h"
#include "io/event_loop.h"
#include "net/identity.h"
#include "net/options.h"

namespace vrlog::net {

struct FrameSource {
  // Valid during the callback. cluster_id is the local one, unless either side has none yet.
  const PeerIdentity& peer;
  Lane lane;
  ConnectionId connection;
};

struct Disconnection {
  NodeId node;
  Lane lane = Lane::kReplication;
  // The peer's machine reset or refused the connection: its process has probably ended.
  bool was_reset = false;
  // If false, none of the frames sent since the lane's previous Disconnection was delivered.
  bool was_connected = false;
};

// No callback runs inside a call to the PeerNetwork. A callback may call it, but not destroy it.
class PeerHost {
 public:
  virtual ~PeerHost() = default;

  // Called for each attempt to connect. With no address, the attempt fails.
  virtual std::optional<io::Address> find_peer_address(NodeId node) = 0;
  // Must call adopt_socket on the PeerNetwork of that shard.
  virtual void pass_peer_socket(std::uint32_t shard_index, std::unique_ptr<io::Socket> socket) = 0;

  // An error, such as a frame that does not decode, is logged and closes the connection.
  virtual Result<> handle_frame(const FrameSource& source, const format::Frame& frame) = 0;
  // More bytes of an incomplete frame have arrived.
  virtual void handle_partial_frame(const FrameSource& /*source*/) {}
  // send_frame now reaches peer on lane.
  virtual void handle_connected(const PeerIdentity& peer, Lane lane) = 0;
  // Frames passed to send_frame before this call, and replies to them, may have been lost. It also
  // follows each failed attempt to connect.
  virtual void handle_disconnected(const Disconnection& disconnection) = 0;
  // A kRequest connection that a peer opened has ended; send_reply to it does nothing.
  virtual void handle_requester_closed(ConnectionId /*connection*/) {}
};

struct PeerStatistics {
  std::uint64_t connection_count = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t disconnection_count = 0;
  std::uint64_t queue_overflow_count = 0;
  std::uint64_t refusal_count = 0;
  std::uint64_t invalid_frame_count = 0;
};

// One shard's connections to other nodes. It connects on first use and negotiates on every
// connection. Frames from shard i arrive at the peer's shard (i mod its shard count).
//
// Ordering: the frames of one (shard, node, lane) arrive in order. After a lost frame, no frame is
// delivered that was passed to send_frame before the handle_disconnected that reports the loss.
class PeerNetwork {
 public:
  struct Shard {
    std::uint32_t index = 0;
    std::uint32_t count = 1;
  };
  using ProbeCallback = Function<void(Result<PeerIdentity>)>;

  static std::unique_ptr<PeerNetwork> create_network(PeerIdentity identity, Shard shard,
                                                     PeerOptions options, io::EventLoop& loop,
                                                     PeerHost& host);

  virtual ~PeerNetwork() = default;

  // One shard of a node listens, and passes each connection to its shard.
  virtual Result<> start_listening(const io::Address& address) = 0;
  virtual void adopt_socket(std::unique_ptr<io::Socket> socket) = 0;

  // frames holds one or more whole frames. After stop_serving, the local node ID reaches the
  // successor process.
  virtual void send_frame(NodeId node, Lane lane, Buffer frames) = 0;
  // Connects unless connected, and restarts idle_timeout, so that a later frame needs no handshake.
  virtual void prepare_connection(NodeId node, Lane lane) = 0;
  // Sends on the connection that a frame arrived on, if it is still open.
  virtual void send_reply(ConnectionId connection, Buffer frames) = 0;

  virtual bool is_connected(NodeId node, Lane lane) const = 0;
  // In the order of their IDs.
  virtual std::vector<NodeId> list_connected_nodes(Lane lane) const = 0;
  // The bytes that count against PeerOptions::max_queued_size. A closed connection has no value.
  virtual std::size_t get_queued_size(NodeId node, Lane lane) const = 0;
  virtual std::optional<std::size_t> find_queued_size(ConnectionId connection) const = 0;

  // Reports who listens at address, which may be this process. kUnsupportedVersion and kRefused
  // mean that the two refuse each other; any other error, that nobody answered.
  virtual void probe_address(const io::Address& address, ProbeCallback on_done) = 0;

  // Tells connected peers, and disconnects those of another cluster.
  virtual void set_cluster_id(ClusterId cluster_id) = 0;

  // Leaves the node's address to a successor process: stops listening and closes the kReplication
  // and kBulk lanes for good, with no callbacks. Requests that peers have already sent can be
  // answered for a short time. Outgoing kRequest lanes keep working.
  virtual void stop_serving() = 0;

  virtual PeerStatistics get_statistics() const = 0;
};

}  // namespace vrlog::net
