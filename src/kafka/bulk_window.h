#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace vrlog::kafka {

// Summarizes the appends of light producers in some interval.
struct LightTraffic {
  std::uint64_t append_count = 0;
  // Those above BulkWindow::get_latency_limit.
  std::uint64_t delayed_count = 0;
  Duration min_latency = Duration::max();
  // The sum of each append's size times its latency.
  Duration byte_time{};
};

// Decides how much of a node large Produce requests may use. The window grows while the light
// producers see no queueing delay. Below kUnpacedSize it inserts idle time instead of admitting
// fewer bytes, because one large request at a time can still saturate a disk.
class BulkWindow {
 public:
  static constexpr Duration kAdjustmentInterval = 100ms;
  // The window applies for this long after a light producer's append.
  static constexpr Duration kActivityTimeout = 5s;

  void record_traffic(const LightTraffic& traffic, bool has_waiting_requests, MonotonicTime now);

  bool admits_size(std::size_t charged_size, MonotonicTime now) const;
  // Returns how long a request that completed after flight_time stays charged.
  Duration get_idle_time(Duration flight_time, MonotonicTime now) const;
  Duration get_latency_limit() const;

 private:
  static constexpr std::size_t kUnpacedSize = 512 * 1024;

  std::size_t size_ = kUnpacedSize;
  // The end of the previous interval.
  std::optional<MonotonicTime> adjustment_time_;
  LightTraffic traffic_;
  // Estimates the latency of a light append that waits for nothing.
  std::optional<Duration> base_latency_;
};

}  // namespace vrlog::kafka
