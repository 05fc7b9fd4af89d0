#include "replica/transfer/replica_caller.h"

namespace vrlog::replica {
namespace {

constexpr Duration kCallTimeout = 10s;

}  // namespace

tl::unexpected<Error> ReplicaCaller::make_call_error(NodeId node, const CallResult& result) {
  const auto* failure = std::get_if<CallFailure>(&result);
  if (failure == nullptr)
    return make_error(ErrorCode::kUnavailable, "node {}: the reply has another call's type", node);
  return make_error(ErrorCode::kUnavailable, failure->code, "node {}: {}", node, failure->message);
}

void ReplicaCaller::check_absence(NodeId node, GroupId group, Function<void(bool)> on_done) {
  start_call(node, group, DescribeReplica{},
             [on_done = std::move(on_done)](const Result<CallResult>& result) mutable {
               const auto* failure = result ? std::get_if<CallFailure>(&*result) : nullptr;
               on_done(failure != nullptr && failure->code == ErrorCause::kNoReplica);
             });
}

void ReplicaCaller::start_call(NodeId node, GroupId group, const CallArguments& arguments,
                               Callback on_done) {
  const std::uint64_t id = next_id_++;
  auto timer = loop_.create_timer([this, id] { handle_reply({id, CallFailure{"timed out"}}); });
  timer->start_timer(kCallTimeout);
  calls_[id] = {.node = node, .on_done = std::move(on_done), .timer = std::move(timer)};
  if (node == node_id_) {
    call_local_(group, arguments,
                [this, id](CallResult result) { handle_reply({id, std::move(result)}); });
  } else {
    calls_[id].unsent_call = ReplicaCall{id, group, arguments};
    send_call(id);
  }
}

void ReplicaCaller::send_call(std::uint64_t id) {
  PendingCall& call = calls_.at(id);
  if (!call.unsent_call) return;
  const FormatVersion version = get_call_version(call.unsent_call->arguments, peers_.format_level);
  const auto peer_version = peer_versions_.find(call.node);
  const bool is_negotiated = version > peers_.format_level;
  if (is_negotiated && peer_version == peer_versions_.end()) {
    return peers_.network.prepare_connection(call.node, net::Lane::kBulk);
  }
  if (is_negotiated && version > std::min(max_version_, peer_version->second)) {
    call.timer = loop_.create_timer([this, id, node = call.node, version] {
      finish_call(id, make_error(ErrorCode::kUnsupportedVersion,
                                 "the call to node {} needs format version={}", node, version));
    });
    call.timer->start_timer(Duration::zero());
  } else {
    peers_.network.send_frame(call.node, net::Lane::kBulk,
                              format::encode_frame(*call.unsent_call, version));
  }
  call.unsent_call.reset();
}

void ReplicaCaller::finish_call(std::uint64_t id, Result<CallResult> result) {
  if (auto call = calls_.extract(id)) call.mapped().on_done(std::move(result));
}

void ReplicaCaller::handle_reply(ReplicaCallReply reply) {
  finish_call(reply.id, std::move(reply.result));
}

void ReplicaCaller::handle_connection(const net::PeerIdentity& peer) {
  peer_versions_[peer.node_id] = peer.format_support.versions.max;
  for (const auto& [id, call] : calls_) {
    if (call.node == peer.node_id) send_call(id);
  }
}

void ReplicaCaller::handle_disconnection(NodeId node) {
  peer_versions_.erase(node);
  std::vector<std::uint64_t> failed_ids;
  for (const auto& [id, call] : calls_) {
    if (call.node == node) failed_ids.push_back(id);
  }
  for (const std::uint64_t id : failed_ids) handle_reply({id, CallFailure{"unreachable"}});
}

}  // namespace vrlog::replica
