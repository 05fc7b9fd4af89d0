#pragma once

#include <cstdint>

#include "base/histogram.h"
#include "base/time.h"

namespace vrlog::io {

// The cumulative counters of one event loop.
struct LoopLoad {
  // The time outside the wait for events.
  Duration busy_time{};
  std::int64_t client_read_count = 0;
  // The sum of the times for which client streams were ready, but were left to a later iteration.
  Duration client_wait_time{};
  // The part of busy_time in which the loop read from client streams or sent to them.
  Duration client_time{};
  LatencyHistogram iteration_durations;
};

}  // namespace vrlog::io
