#pragma once

#include <map>

#include "format/envelope.h"
#include "net/peer_network.h"

namespace vrlog::net {

// Sends a shard's node-wide messages, at the node's format level.
struct PeerSender {
  PeerNetwork& network;
  FormatVersion format_level;
  // The highest version of each peer whose last handshake was below the present format_level.
  std::map<NodeId, FormatVersion> older_peers;

  // Such a peer closes a connection at the first frame above its version. The kRequest lane must
  // stay open, because a node that has missed a revert learns of it there.
  FormatVersion get_request_version(NodeId node) const {
    const auto found = older_peers.find(node);
    return found == older_peers.end() ? format_level : found->second;
  }

  template <typename Message>
  void send_message(NodeId node, Lane lane, const Message& message) const {
    const FormatVersion version = lane == Lane::kRequest ? get_request_version(node) : format_level;
    if (format::type_exists_in<Message>(version))
      network.send_frame(node, lane, format::encode_frame(message, version));
  }

  void send_reply(ConnectionId connection, const auto& message) const {
    network.send_reply(connection, format::encode_frame(message, format_level));
  }
};

}  // namespace vrlog::net
