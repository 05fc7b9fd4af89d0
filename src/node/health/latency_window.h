#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/time.h"

namespace vrlog::node {

// The latest samples of a latency, one for each heartbeat interval.
class LatencyWindow {
 public:
  static constexpr std::int64_t kSize = 10;
  // One stall, however long, counts as at most this many samples, and get_latency ignores as many.
  static constexpr std::int64_t kOutlierCount = 3;

  void add_sample(Duration latency) { samples_[sample_count_++ % kSize] = latency; }

  // For a source that yields no samples while it is stalled.
  void add_weighted_sample(Duration latency, Duration interval) {
    const std::int64_t weight = std::clamp<std::int64_t>(latency / interval, 1, kOutlierCount);
    for (std::int64_t index = 0; index < weight; ++index) add_sample(latency);
  }

  // Absent until the window is full.
  std::optional<Duration> get_latency() const {
    if (sample_count_ < kSize) return std::nullopt;
    std::array sorted = samples_;
    std::ranges::sort(sorted, std::greater{});
    return sorted[kOutlierCount];
  }

 private:
  std::array<Duration, kSize> samples_{};
  std::int64_t sample_count_ = 0;
};

}  // namespace vrlog::node
