#pragma once

#include "net/messages.h"
#include "net/peer_network.h"

namespace vrlog::net {

struct Connection;

class ConnectionOwner {
 public:
  virtual ~ConnectionOwner() = default;

  // Returns false to leave the Hello unconsumed, for the shard that takes the socket.
  virtual bool handle_hello(Connection& connection, Hello hello) = 0;
  virtual Result<> handle_frame(Connection& connection, const format::Frame& frame) = 0;
  virtual void handle_partial_frame(Connection& connection) = 0;
  virtual void handle_invalid_input(Connection& connection, const Error& error) = 0;
  virtual void handle_stream_close(Connection& connection, const Error& reason) = 0;
};

// One stream to a peer, split into verified frames. It is closed once stream is null, and must then
// outlive the current callback.
struct Connection final : io::StreamHandler {
  Connection(ConnectionOwner& initial_owner, ConnectionId initial_id, std::size_t frame_size_limit)
      : owner(initial_owner), id(initial_id), max_frame_size(frame_size_limit) {}

  std::size_t handle_input(Bytes input) override;
  void handle_close(const Error& reason) override { owner.handle_stream_close(*this, reason); }

  template <typename Message>
  void send_message(const Message& message) {
    time_since_output = {};
    stream->write_buffer(format::encode_frame(message, kHandshakeVersion));
  }

  ConnectionOwner& owner;
  const ConnectionId id;
  const std::size_t max_frame_size;
  std::unique_ptr<io::Stream> stream;
  bool is_outgoing = false;
  bool is_established = false;
  // Before the handshake, an outgoing connection has only the expected node_id and the lane.
  Hello remote;
  PeerNetwork::ProbeCallback on_probe_done;

  // From the peer's StartSending, or 0.
  std::uint64_t generation = 0;
  // The highest generation that the peer has announced on any other connection of the lane.
  std::uint64_t min_generation = 0;

  // Advanced by the maintenance timer, so the time for which this process is paused does not count.
  Duration age{};
  Duration time_since_input{};
  Duration time_since_output{};
  Duration time_since_use{};

 private:
  // Returns the size of the frame that it consumed, or 0.
  Result<std::size_t> consume_frame(Bytes input);
};

// Returns kRefused if both sides have joined a cluster and the clusters differ.
Result<> check_cluster(ClusterId local, ClusterId peer);

// Returns the reason to refuse peer. expected_node is NodeId{} if any node is acceptable.
Result<> check_peer(const PeerIdentity& local, const PeerIdentity& peer, NodeId expected_node,
                    const std::optional<std::string>& certificate_name);

}  // namespace vrlog::net
