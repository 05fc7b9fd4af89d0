#include "control/agent/metadata_follower.h"

namespace vrlog::control {
namespace {

constexpr Duration kRetryDelay = 20ms;

}  // namespace

void MetadataFollower::start_following(NodeId primary) {
  primary_ = primary;
  timer_->start_timer({});
}

void MetadataFollower::renew_subscription() {
  if (!context_.has_released_storage) return;
  if (primary_ != NodeId{}) return send_subscription(primary_);
  for (const auto& [node, address] : discovery_.make_contacts({}).control_nodes)
    send_subscription(node);
}

void MetadataFollower::send_subscription(NodeId node) {
  if (!pending_nodes_.insert(node).second) return;
  const Duration timeout = context_.options.control.session_timeout / 2;
  context_.transport.call_node<AdminReply>(
      node, AdminRequest{std::string(kSubscribeOperation), "{}", cache_.get_latest().version},
      timeout,
      [this, node, deadline = context_.get_time() + timeout](const Result<AdminReply>& reply) {
        pending_nodes_.erase(node);
        // A reply that has waited through a pause of this process confirms nothing.
        if (reply && context_.get_time() > deadline) return send_subscription(node);
        handle_reply(node, reply);
      });
}

void MetadataFollower::handle_reply(NodeId node, const Result<AdminReply>& reply) {
  // A control primary before release 1.5 lacks the operation.
  if (!reply && reply.error().code != ErrorCode::kNotFound) {
    if (node == primary_) primary_ = {};
    if (primary_ == NodeId{}) timer_->start_timer(kRetryDelay);
    return;
  }
  primary_ = node;
  timer_->start_timer(context_.options.control.heartbeat_interval);
  if (reply && reply->version <= cache_.get_latest().version) {
    cache_.confirm_latest();
  } else {
    context_.host.expect_metadata();
  }
}

void MetadataFollower::handle_update(const Update& update) {
  if (context_.has_released_storage && !cache_.apply_deltas(update.deltas)) renew_subscription();
}

void MetadataFollower::sync_successor(Task on_done) {
  has_successor_ = context_.has_released_storage;
  wait_for_other_process(cache_.get_published()->version, std::move(on_done));
}

void MetadataFollower::set_has_predecessor(bool has_predecessor) {
  has_predecessor_ = has_predecessor;
  for (Task& on_done : std::exchange(predecessor_waiters_, {})) on_done();
}

void MetadataFollower::wait_for_other_process(MetadataVersion version, Task on_done) {
  if (has_predecessor_) return predecessor_waiters_.push_back(std::move(on_done));
  if (!has_successor_) return on_done();
  context_.transport.call_node<Acknowledgement>(
      context_.get_node_id(), AdminRequest{std::string(kWaitOperation), "{}", version},
      context_.options.control.session_timeout / 2,
      [on_done = std::move(on_done)](const Result<Acknowledgement>&) mutable { on_done(); });
}

}  // namespace vrlog::control
