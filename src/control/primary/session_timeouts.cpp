#include "control/primary/session_timeouts.h"

#include "control/policy/permits.h"

namespace vrlog::control {
namespace {

// These four are relative to session_timeout.
constexpr int kStepsPerTimeout = 20;
constexpr int kGracePeriodFactor = 3;
constexpr int kExtendedTimeoutFactor = 4;
constexpr int kExtensionDurationFactor = 30;

}  // namespace

SessionTimeouts::SessionTimeouts(io::EventLoop& loop, ClusterView& view)
    : view_(view), timer_(loop.create_timer([this] { advance_time(); })) {
  advance_time();
}

void SessionTimeouts::advance_time() {
  const Duration step = view_.options.session_timeout / kStepsPerTimeout;
  time_ += step;
  timer_->start_timer(step);
}

void SessionTimeouts::add_session(NodeId node, bool is_new_process) {
  if (is_new_process) expiry_times_.erase(node);
  record_activity(node);
}

std::vector<NodeId> SessionTimeouts::take_expired_nodes() {
  if (std::exchange(check_time_, time_) == time_) return {};
  const Duration timeout = view_.options.session_timeout;
  std::erase_if(expiry_times_, [&](const auto& entry) {
    return time_ - entry.second > kExtensionDurationFactor * timeout;
  });
  std::vector<NodeId> nodes;
  for (const auto& [node, activity_time] : activity_times_) {
    const Duration silence = time_ - activity_time;
    if (silence <= timeout) continue;
    // A takeover leaves a node without heartbeats while its successor boots.
    if (view_.is_large() && !has_permit(view_.get_metadata(), node))
      view_.overload_end_time = view_.now + get_grace_period();
    if (!expiry_times_.contains(node) || silence > kExtendedTimeoutFactor * timeout)
      nodes.push_back(node);
  }
  std::ranges::sort(nodes);
  for (const NodeId node : nodes) {
    remove_session(node);
    if (view_.is_large()) expiry_times_[node] = time_;
  }
  return nodes;
}

Duration SessionTimeouts::get_grace_period() const {
  return view_.is_large() ? kGracePeriodFactor * view_.options.session_timeout : Duration{};
}

}  // namespace vrlog::control
