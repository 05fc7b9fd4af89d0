#pragma once

#include <map>

#include "node/routing/liveness_checker.h"

namespace vrlog::node {

// Records when this shard was out of contact for long enough that a client could have found another
// primary: it was paused, it heard no peer, or one peer did not answer.
class InterruptionMonitor {
 public:
  // The longest time after an interruption for which a request may have been sent during it. It is
  // the default request timeout of stock producers.
  static constexpr Duration kMaxBacklogDuration = 30s;

  InterruptionMonitor(io::EventLoop& loop, LivenessChecker& liveness_checker,
                      Duration failure_timeout);

  // The longest delay that is no interruption.
  Duration get_max_delay() const { return max_delay_; }

  // Returns when the event loop last resumed after a pause.
  MonotonicTime get_resume_time() {
    detect_pause();
    return resume_time_;
  }

  // Adopts the pauses and isolations that source has seen.
  void copy_history(InterruptionMonitor& source);
  // No peer has been heard for failure_timeout. Repeat the call for as long as that is true.
  void record_isolation();
  // Probes nodes. Repeat the call for as long as a request waits for one of them.
  void watch_nodes(const std::vector<NodeId>& nodes);

  // Whether a pause or an isolation that began by max_start_time may have delayed the request,
  // before or after its arrival.
  bool was_interrupted(const vsr::Arrival& arrival, MonotonicTime max_start_time);
  // Whether the watched node has been silent for longer than get_max_delay() at or after time.
  bool was_silent_since(NodeId node, MonotonicTime time) const;

 private:
  struct Period {
    MonotonicTime start = MonotonicTime::min();
    MonotonicTime end = MonotonicTime::min();

    // Extends this period if next overlaps it, and otherwise becomes next.
    void append_period(Period next) {
      *this = {next.start <= end ? start : next.start, std::max(end, next.end)};
    }
  };

  struct WatchedNode {
    Period watch;
    MonotonicTime silence_time = MonotonicTime::min();
  };

  void detect_pause();
  void record_interruption(Period period);

  io::EventLoop& loop_;
  LivenessChecker& liveness_checker_;
  Duration check_interval_;
  Duration max_delay_;
  // Absent until the event loop runs.
  std::optional<MonotonicTime> check_time_;
  MonotonicTime resume_time_ = MonotonicTime::min();
  Period last_interruption_;
  // A request that arrives in this period may have been sent during an interruption.
  Period backlog_;
  std::map<NodeId, WatchedNode> watched_nodes_;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace vrlog::node
