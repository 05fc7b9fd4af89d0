#pragma once

#include <algorithm>

#include "base/time.h"

namespace vrlog::control {

// Charges one event at now to a token bucket, and moves next_time to when another one may follow.
inline void charge_event(MonotonicTime& next_time, MonotonicTime now, Duration mean_interval,
                         int max_burst_count) {
  next_time = std::max(next_time, now - ((max_burst_count - 1) * mean_interval)) + mean_interval;
}

}  // namespace vrlog::control
