#pragma once

#include "base/lifetime.h"
#include "control/messages.h"
#include "net/peer_network.h"

namespace vrlog::control {

struct Sender {
  NodeId node;
  net::ConnectionId connection;
  format::VersionRange readable_versions;
};

// Carries control messages to any node, the local one included, and matches calls with replies.
class Transport {
 public:
  using Receiver = Function<void(Sender, Message)>;

  // max_version is the highest one of the local build.
  Transport(NodeId local_node, FormatVersion max_version, io::EventLoop& loop,
            net::PeerNetwork& network, Receiver local_receiver);

  void set_format_version(FormatVersion version) { version_ = version; }
  // A node that was down during a revert can be above the versions of the builds that it meets.
  void set_peer_max_version(NodeId node, FormatVersion version) {
    peer_max_versions_[node] = version;
  }
  // True for a node that has not connected yet.
  bool can_peer_read(NodeId node, FormatVersion version) const {
    return !peer_max_versions_.contains(node) || peer_max_versions_.at(node) >= version;
  }
  // From now on the local node ID means the successor process.
  void disable_loopback() { has_loopback_ = false; }

  // min_version is for metadata that is ahead of the local node's published copy.
  Buffer encode_frame(const Message& message, FormatVersion min_version = {}) const {
    return encode_message(message, std::max(version_, min_version));
  }
  void send_request(NodeId node, const Message& message);
  bool is_incompatible(Sender sender) const { return !sender.readable_versions.contains(version_); }
  // An incompatible sender gets message in its own version, so that it can read its refusal.
  void send_reply(Sender sender, const Message& message);
  void send_encoded_reply(net::ConnectionId connection, const Buffer& frame);

  // Calls on_reply once, never inside this call. kUnavailable means that request had no effect, and
  // kTimeout that it may have had one.
  template <typename Reply>
  void call_node(NodeId node, RequestBody request, Duration timeout,
                 Function<void(Result<Reply>)> on_reply) {
    start_call(node, std::move(request), timeout,
               [on_reply = std::move(on_reply)](ReplyBody body) mutable {
                 if (Reply* reply = std::get_if<Reply>(&body)) {
                   on_reply(std::move(*reply));
                 } else {
                   on_reply(tl::make_unexpected(convert_failure(body)));
                 }
               });
  }

  void handle_reply(NodeId node, CallReply reply);
  void handle_disconnected(const net::Disconnection& disconnection);

 private:
  struct PendingCall {
    NodeId node;
    std::unique_ptr<io::Timer> timer;
    Function<void(ReplyBody)> on_reply;
  };

  static Error convert_failure(const ReplyBody& body);
  FormatVersion choose_version(const Message& message) const;
  void start_call(NodeId node, RequestBody request, Duration timeout,
                  Function<void(ReplyBody)> on_reply);
  void deliver_locally(const Buffer& frame);

  NodeId local_node_;
  FormatVersion max_version_;
  io::EventLoop& loop_;
  net::PeerNetwork& network_;
  Receiver local_receiver_;
  FormatVersion version_ = format::kSupportedVersions.min;
  std::map<NodeId, FormatVersion> peer_max_versions_;
  bool has_loopback_ = true;
  std::uint64_t last_call_id_ = 0;
  std::map<std::uint64_t, PendingCall> calls_;
  Lifetime lifetime_;
};

}  // namespace vrlog::control
