#pragma once

#include <map>

#include "base/ids.h"
#include "base/time.h"

namespace vrlog::control {

// Limits how many nodes of a large cluster upgrade at once. Like a congestion window, the limit
// grows while it holds nodes back, and halves when heartbeats arrive later than before the roll.
// That delay rises with the load of the control primary, and with that of machines that nodes
// share. See journal/design/restart-waves.md.
class PermitWindow {
 public:
  static constexpr std::size_t kMinLimit = 32;

  // delay is how much later than due a node without a permit has been heard.
  void record_heartbeat_delay(Duration delay);
  void record_grant(NodeId node, MonotonicTime now) { grant_times_[node] = now; }
  void record_release(NodeId node) { grant_times_.erase(node); }
  // Call it on each tick. The delays of the ticks without is_rolling form the baseline.
  void adjust_limit(MonotonicTime now, bool is_rolling);

  std::size_t count_upgrades() const { return grant_times_.size(); }
  bool is_full() const { return grant_times_.size() >= limit_; }

 private:
  std::size_t limit_ = kMinLimit;
  std::map<NodeId, MonotonicTime> grant_times_;
  Duration baseline_delay_{};
  // Of the present sample.
  MonotonicTime sample_end_time_ = MonotonicTime::min();
  Duration total_delay_{};
  std::int64_t heartbeat_count_ = 0;
};

}  // namespace vrlog::control
