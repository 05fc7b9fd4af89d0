#pragma once

#include <algorithm>

#include "base/time.h"

// A request that names thousands of partitions queries them in bursts, between which the event
// loops of their replicas serve other requests. See journal/design/wide-fetches.md.
namespace vrlog::kafka {

// They take about 1 ms of the primary's time.
inline constexpr std::size_t kMaxBurstSize = 128;

// Returns the delay of the next burst. Partitions that do not answer can only slow the others down.
inline Duration get_burst_delay(std::size_t unanswered_count, Duration previous_burst_age) {
  constexpr Duration kMaxBurstInterval = 2ms;
  if (unanswered_count <= kMaxBurstSize / 2) return {};
  return std::max(kMaxBurstInterval - previous_burst_age, Duration{});
}

}  // namespace vrlog::kafka
