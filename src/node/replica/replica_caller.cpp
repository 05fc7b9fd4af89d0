#include "node/replica/replica_caller.h"

namespace vrlog::node {
namespace {

constexpr Duration kCallTimeout = 10s;

}  // namespace

tl::unexpected<Error> ReplicaCaller::make_call_error(NodeId node, const CallResult& result) {
  const auto* failure = std::get_if<CallFailure>(&result);
  return make_error(ErrorCode::kUnavailable, "node {}: {}", node,
                    failure != nullptr ? failure->message : "the reply has another call's type");
}

void ReplicaCaller::start_call(NodeId node, GroupId group, const CallArguments& arguments,
                               CallCallback on_done) {
  const std::uint64_t id = next_id_++;
  auto timer = loop_.create_timer([this, id] { handle_reply({id, CallFailure{"timed out"}}); });
  timer->start_timer(kCallTimeout);
  calls_[id] = {.node = node, .on_done = std::move(on_done), .timer = std::move(timer)};
  if (node == node_id_) {
    call_local_(group, arguments,
                [this, id](CallResult result) { handle_reply({id, std::move(result)}); });
  } else {
    peers_.send_message(node, net::Lane::kBulk, ReplicaCall{id, group, arguments});
  }
}

void ReplicaCaller::handle_reply(ReplicaCallReply reply) {
  if (auto call = calls_.extract(reply.id)) call.mapped().on_done(std::move(reply.result));
}

void ReplicaCaller::handle_disconnection(NodeId node) {
  std::vector<std::uint64_t> failed_ids;
  for (const auto& [id, call] : calls_) {
    if (call.node == node) failed_ids.push_back(id);
  }
  for (const std::uint64_t id : failed_ids) handle_reply({id, CallFailure{"unreachable"}});
}

}  // namespace vrlog::node
