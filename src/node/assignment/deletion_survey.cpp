#include "node/assignment/deletion_survey.h"

#include "node/loop_callback.h"

namespace vrlog::node {

bool DeletionSurvey::poll_members() {
  const vsr::Replica& protocol = replica_.get_protocol();
  if (std::exchange(view_, protocol.get_leading_view()) != protocol.get_leading_view()) {
    queried_nodes_.clear();
    answered_nodes_ = {context_.options.node_id};
    latest_ = {};
    start_repeat_timer();
  }
  for (const format::Member& member : protocol.get_membership().members) {
    if (!answered_nodes_.contains(member.node)) query_member(member.node);
  }
  return answered_nodes_.size() >= protocol.get_membership().get_majority_size();
}

void DeletionSurvey::query_member(NodeId member) {
  if (member == context_.options.node_id || !queried_nodes_.insert(member).second) return;
  auto on_reply =
      bind_to_loop(context_.loop, lifetime_.guard_callback(std::bind_front(
                                      &DeletionSurvey::handle_reply, this, view_, member)));
  node_.call_agent(
      [member, on_reply](control::Agent& agent) { agent.request_topics(member, on_reply); });
}

void DeletionSurvey::repeat_queries() {
  const vsr::Replica& protocol = replica_.get_protocol();
  if (protocol.get_leading_view() != view_) return;
  for (const format::Member& member : protocol.get_membership().members) query_member(member.node);
  start_repeat_timer();
}

void DeletionSurvey::start_repeat_timer() { timer_->start_timer(session_timeout_ / 2); }

void DeletionSurvey::handle_reply(std::optional<format::EpochView> view, NodeId member,
                                  Result<control::PeerTopics> topics) {
  if (view != view_) return;
  queried_nodes_.erase(member);
  if (!topics) return;
  if (topics->version > latest_.version) latest_ = *std::move(topics);
  if (answered_nodes_.insert(member).second) replica_.schedule_advance();
}

}  // namespace vrlog::node
