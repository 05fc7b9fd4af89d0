#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "base/time.h"

namespace vrlog::kafka {

// The bytes of large Produce requests that each event loop of a node may have in flight. It grows
// while the light producers of all loops see no queueing delay. Thread-safe.
class BulkWindow {
 public:
  static constexpr Duration kAdjustmentInterval = 100ms;
  // The window applies for this long after a light producer's append.
  static constexpr Duration kActivityTimeout = 5s;

  // Of the light appends in one interval.
  struct LatencyRange {
    Duration min = Duration::max();
    Duration max{};

    void add_range(LatencyRange other) {
      *this = {std::min(min, other.min), std::max(max, other.max)};
    }
  };

  bool admits_size(std::size_t in_flight_size, MonotonicTime now) const {
    return in_flight_size < size_ || now >= interval_end_.load() + kActivityTimeout;
  }
  void record_latencies(LatencyRange latencies, MonotonicTime now);

  // The large requests that wait for admission on any loop.
  std::atomic<std::size_t> waiting_request_count = 0;

 private:
  static constexpr std::size_t kMinSize = 512 * 1024;

  std::atomic<std::size_t> size_ = kMinSize;
  std::atomic<MonotonicTime> interval_end_ = MonotonicTime::min();
  std::mutex mutex_;
  LatencyRange latencies_;
  // Estimates the latency of a light append that waits for nothing.
  std::optional<Duration> base_latency_;
};

}  // namespace vrlog::kafka
