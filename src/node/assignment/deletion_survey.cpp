#include "node/assignment/deletion_survey.h"

#include "node/loop_callback.h"

namespace vrlog::node {

bool DeletionSurvey::poll_members() {
  const vsr::Replica& protocol = replica_.get_protocol();
  if (std::exchange(view_, protocol.get_leading_view()) != protocol.get_leading_view()) {
    queried_nodes_ = answered_nodes_ = {context_.options.node_id};
    latest_ = {};
  }
  for (const format::Member& member : protocol.get_membership().members) {
    if (!queried_nodes_.insert(member.node).second) continue;
    auto on_reply =
        bind_to_loop(context_.loop, lifetime_.guard_callback(std::bind_front(
                                        &DeletionSurvey::handle_reply, this, view_, member.node)));
    node_.call_agent([node = member.node, on_reply](control::Agent& agent) {
      agent.request_topics(node, on_reply);
    });
  }
  return answered_nodes_.size() >= protocol.get_membership().get_majority_size();
}

void DeletionSurvey::handle_reply(std::optional<format::EpochView> view, NodeId member,
                                  Result<control::PeerTopics> topics) {
  if (view != view_) return;
  if (!topics) {
    queried_nodes_.erase(member);
    return;
  }
  if (topics->version > latest_.version) latest_ = *std::move(topics);
  answered_nodes_.insert(member);
  replica_.schedule_advance();
}

}  // namespace vrlog::node
