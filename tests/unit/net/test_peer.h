#pragma once

#include "environment/world.h"
#include "net/peer_network.h"

namespace vrlog::net {

struct NumberedFrame {
  static constexpr format::FrameType kFrameType{0x07ff};

  // The number of disconnections that the sender had seen.
  std::uint32_t session = 0;
  // Counts from 0 in each session.
  std::uint32_t index = 0;
  std::string padding;

  static void visit_fields(auto& self, auto& field) {
    field("session", self.session);
    field("index", self.index);
    field("padding", self.padding);
  }
};

inline io::Address make_address(NodeId node) { return {fmt::format("host-{}", node), 9093}; }

inline PeerIdentity make_identity(std::uint32_t node, std::uint64_t cluster = 7) {
  return {.cluster_id = ClusterId{cluster},
          .node_id = NodeId{node},
          .advertised_address = make_address(NodeId{node}),
          .format_support = {.versions = {format::kFormat1, format::kFormat1},
                             .fingerprints = {{format::kFormat1, Checksum{11}}}}};
}

// One shard that records its callbacks.
struct TestPeer final : PeerHost {
  TestPeer(const PeerIdentity& identity, io::EventLoop& shard_loop, const PeerOptions& options = {},
           PeerNetwork::Shard shard = {})
      : loop(shard_loop),
        network(PeerNetwork::create_network(identity, shard, options, loop, *this)) {
    if (shard.index == 0) CHECK(network->start_listening(identity.advertised_address));
  }

  void send_next(std::uint32_t node, Lane lane = Lane::kReplication, std::size_t size = 0) {
    const NumberedFrame frame{static_cast<std::uint32_t>(disconnections.size()), next_index++,
                              std::string(size, 'x')};
    network->send_frame(NodeId{node}, lane, format::encode_frame(frame, format::kFormat1));
  }

  std::optional<io::Address> find_peer_address(NodeId node) override { return make_address(node); }
  void pass_peer_socket(std::uint32_t /*shard_index*/,
                        std::unique_ptr<io::Socket> socket) override {
    second_shard->loop.post_task([this, socket = std::move(socket)]() mutable {
      second_shard->network->adopt_socket(std::move(socket));
    });
  }
  Result<> handle_frame(const FrameSource& source, const format::Frame& frame) override {
    frames.push_back(TRY(format::decode_frame<NumberedFrame>(frame)));
    last_sender = source.peer;
    last_connection = source.connection;
    if (should_echo) network->send_reply(source.connection, frame.bytes);
    return {};
  }
  void handle_connected(const PeerIdentity& peer, Lane /*lane*/) override { peers.push_back(peer); }
  void handle_disconnected(const Disconnection& disconnection) override {
    disconnections.push_back(disconnection);
    next_index = 0;
  }
  void handle_requester_closed(ConnectionId connection) override {
    closed_requesters.push_back(connection);
  }

  io::EventLoop& loop;
  std::unique_ptr<PeerNetwork> network;
  TestPeer* second_shard = nullptr;
  bool should_echo = false;
  std::uint32_t next_index = 0;
  std::vector<NumberedFrame> frames;
  PeerIdentity last_sender;
  ConnectionId last_connection;
  std::vector<PeerIdentity> peers;
  std::vector<Disconnection> disconnections;
  std::vector<ConnectionId> closed_requesters;
};

}  // namespace vrlog::net
