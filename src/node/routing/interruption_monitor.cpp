#include "node/routing/interruption_monitor.h"

namespace vrlog::node {
namespace {

// The time to accept the connections that arrived during a pause.
constexpr Duration kAcceptDelay = 100ms;

}  // namespace

// A pause can end a view before it has lasted failure_timeout, which starts at the last heartbeat.
InterruptionMonitor::InterruptionMonitor(io::EventLoop& loop, LivenessChecker& liveness_checker,
                                         Duration failure_timeout)
    : loop_(loop),
      liveness_checker_(liveness_checker),
      check_interval_(failure_timeout / 5),
      max_delay_(failure_timeout - check_interval_),
      timer_(loop.create_timer([this] {
        detect_pause();
        timer_->start_timer(check_interval_);
      })) {
  timer_->start_timer(check_interval_);
}

void InterruptionMonitor::detect_pause() {
  const MonotonicTime now = loop_.get_monotonic_time();
  const MonotonicTime previous_time = std::exchange(check_time_, now).value_or(now);
  if (now - previous_time <= max_delay_) return;
  resume_time_ = now;
  record_interruption({previous_time, now});
}

void InterruptionMonitor::copy_history(InterruptionMonitor& source) {
  source.detect_pause();
  check_time_ = source.check_time_;
  resume_time_ = source.resume_time_;
  last_interruption_ = source.last_interruption_;
  backlog_ = source.backlog_;
}

void InterruptionMonitor::record_isolation() {
  const MonotonicTime now = loop_.get_monotonic_time();
  record_interruption({now - max_delay_, now});
}

void InterruptionMonitor::record_interruption(Period period) {
  last_interruption_.append_period(period);
  // TCP doubles its retransmission timeout, so a segment can follow the end of an interruption by
  // as much as the interruption lasted.
  const Duration delay = period.end - last_interruption_.start + max_delay_;
  backlog_.append_period({period.start, period.end + std::min(delay, kMaxBacklogDuration)});
}

void InterruptionMonitor::watch_nodes(const std::vector<NodeId>& nodes) {
  const MonotonicTime now = loop_.get_monotonic_time();
  for (const NodeId node : nodes) {
    WatchedNode& watched = watched_nodes_[node];
    watched.watch.append_period({now, now + max_delay_});
    const MonotonicTime answer_time = liveness_checker_.get_answer_time(node);
    if (now - std::max(watched.watch.start, answer_time) > max_delay_) watched.silence_time = now;
  }
  liveness_checker_.check_nodes(nodes, [] {});
}

bool InterruptionMonitor::was_interrupted(const vsr::Arrival& arrival,
                                          MonotonicTime max_start_time) {
  // After a pause, the event loop reads its sockets before it runs its timers.
  detect_pause();
  return arrival.accept_time - kAcceptDelay <= last_interruption_.end &&
         arrival.receive_time <= backlog_.end && backlog_.start <= max_start_time;
}

bool InterruptionMonitor::was_silent_since(NodeId node, MonotonicTime time) const {
  const auto found = watched_nodes_.find(node);
  return found != watched_nodes_.end() && found->second.silence_time >= time;
}

}  // namespace vrlog::node
