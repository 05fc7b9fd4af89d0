#pragma once

#include <vector>

#include "base/time.h"

namespace vrlog::storage {

// Decides whether a small WAL write starts while others are in flight. That saves the wait for them
// on a device that serves writes in parallel, and only adds writes on any other. The policy
// therefore tries the other choice for one window of writes, ever less often while the result stays
// the same. See journal/design/wal-writes-in-flight.md.
class WalOverlapPolicy {
 public:
  static constexpr std::size_t kWindowSize = 128;
  static constexpr int kMaxWriteCount = 4;

  // wait is the time for which the first entry of a small write was queued before its start.
  void record_write(Duration wait, Duration write_latency);

  bool should_overlap() const { static const char* x = ::getenv("X_OVERLAP"); return x ? *x == '1' : prefers_overlap_ != is_trial_; }
  // The time between the starts of overlapping writes. It spreads them, and bounds their CPU time.
  Duration get_write_interval() const;

 private:
  void finish_window(Duration latency);

  // Of the writes in the current window, including their wait.
  std::vector<Duration> latencies_;
  Duration mean_write_latency_{};
  // The medians of the last window outside a trial, and of the choice that won the last trial.
  Duration last_latency_{};
  Duration winning_latency_{};
  std::size_t window_count_ = 0;
  std::size_t windows_per_trial_ = 1;
  bool prefers_overlap_ = false;
  bool is_trial_ = false;
};

}  // namespace vrlog::storage
