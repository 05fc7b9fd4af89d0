#include "control/transport.h"

namespace vrlog::control {
namespace {

constexpr net::ConnectionId kLoopbackConnection{UINT64_MAX};

}  // namespace

Transport::Transport(NodeId local_node, FormatVersion max_version, io::EventLoop& loop,
                     net::PeerNetwork& network, Receiver local_receiver)
    : local_node_(local_node),
      max_version_(max_version),
      loop_(loop),
      network_(network),
      local_receiver_(std::move(local_receiver)) {}

void Transport::send_request(NodeId node, const Message& message) {
  if (node == local_node_ && has_loopback_) {
    deliver_locally(encode_message(message, choose_version(message)));
  } else {
    FormatVersion version = choose_version(message);
    if (const auto peer = peer_max_versions_.find(node); peer != peer_max_versions_.end())
      version = std::min(version, peer->second);
    network_.send_frame(node, net::Lane::kRequest, encode_message(message, version));
  }
}

void Transport::send_reply(Sender sender, const Message& message) {
  send_encoded_reply(
      sender.connection,
      encode_message(message, std::clamp(choose_version(message), sender.readable_versions.min,
                                         sender.readable_versions.max)));
}

void Transport::send_encoded_reply(net::ConnectionId connection, const Buffer& frame) {
  if (connection == kLoopbackConnection) {
    deliver_locally(frame);
  } else {
    network_.send_reply(connection, frame);
  }
}

void Transport::handle_reply(NodeId node, CallReply reply) {
  const auto found = calls_.find(reply.call_id);
  if (found == calls_.end() || found->second.node != node) return;
  calls_.extract(found).mapped().on_reply(std::move(reply.body));
}

void Transport::handle_disconnected(const net::Disconnection& disconnection) {
  std::vector<std::uint64_t> call_ids;
  for (const auto& [call_id, call] : calls_) {
    if (call.node == disconnection.node) call_ids.push_back(call_id);
  }
  const Failure failure{
      .code = disconnection.was_connected ? FailureCode::kTimeout : FailureCode::kUnavailable,
      .message = fmt::format("the connection to node {} failed", disconnection.node)};
  for (const std::uint64_t call_id : call_ids) handle_reply(disconnection.node, {call_id, failure});
}

// Restart permits depend on digest states at every level, and each supported release reads them
// all.
FormatVersion Transport::choose_version(const Message& message) const {
  return std::max(version_, std::min(get_digest_state_version(message), max_version_));
}

Error Transport::convert_failure(const ReplyBody& body) {
  const Failure* failure = std::get_if<Failure>(&body);
  if (failure == nullptr)
    return {ErrorCode::kCorruption, fmt::format("unexpected reply type={}", body.index())};
  return {static_cast<ErrorCode>(failure->code), failure->message, failure->cause};
}

void Transport::start_call(NodeId node, RequestBody request, Duration timeout,
                           Function<void(ReplyBody)> on_reply) {
  const std::uint64_t call_id = ++last_call_id_;
  auto timer = loop_.create_timer([this, node, call_id] {
    handle_reply(node, {call_id, Failure{FailureCode::kTimeout,
                                         fmt::format("node {} did not answer", node)}});
  });
  timer->start_timer(timeout);
  calls_[call_id] = {.node = node, .timer = std::move(timer), .on_reply = std::move(on_reply)};
  Message message = Call{.call_id = call_id};
  std::get<Call>(message).body = std::move(request);
  send_request(node, message);
}

void Transport::deliver_locally(const Buffer& frame) {
  loop_.post_task(lifetime_.guard_callback([this, frame] {
    Result<Message> message =
        format::parse_frame(frame, format::VersionRange{}).and_then(decode_message);
    CHECK(message, "{}", message.error().message);
    local_receiver_({.node = local_node_, .connection = kLoopbackConnection}, *std::move(message));
  }));
}

}  // namespace vrlog::control
