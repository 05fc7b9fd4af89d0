#pragma once

#include "format/envelope.h"
#include "net/peer_network.h"

namespace vrlog::node {

// Sends a shard's node-wide messages, at the node's format level.
struct PeerSender {
  net::PeerNetwork& network;
  FormatVersion format_level;

  void send_message(NodeId node, net::Lane lane, const auto& message) const {
    network.send_frame(node, lane, format::encode_frame(message, format_level));
  }

  void send_reply(net::ConnectionId connection, const auto& message) const {
    network.send_reply(connection, format::encode_frame(message, format_level));
  }
};

}  // namespace vrlog::node
