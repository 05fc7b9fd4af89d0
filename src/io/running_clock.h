#pragma once

#include <algorithm>
#include <utility>

#include "io/clock.h"

namespace vrlog::io {

// The clock for anything that expires. Its monotonic time omits the pauses of the process and the
// jumps of the source clock, so it can be late but does not run ahead.
//
// An interval between two readings counts for nothing if it exceeds max_interval, and otherwise for
// no more than the wall clock has measured. The owner must read it more often than max_interval.
class RunningClock final : public Clock {
 public:
  RunningClock(const Clock& source, Duration max_interval)
      : source_(source), max_interval_(max_interval) {}

  MonotonicTime get_monotonic_time() const override {
    const MonotonicTime source_time = source_.get_monotonic_time();
    const WallTime wall_time = source_.get_wall_time();
    const Duration interval = source_time - std::exchange(source_time_, source_time);
    const Duration wall_interval = wall_time - std::exchange(wall_time_, wall_time);
    if (interval > max_interval_) return time_;
    const bool is_confirmed = interval <= wall_interval + kWallClockTolerance;
    time_ += is_confirmed ? interval : std::max(wall_interval, Duration::zero());
    return time_;
  }

  WallTime get_wall_time() const override { return source_.get_wall_time(); }

 private:
  // WallTime is rounded to milliseconds.
  static constexpr Duration kWallClockTolerance = 2ms;

  const Clock& source_;
  Duration max_interval_;
  // The values of the previous reading.
  mutable MonotonicTime source_time_ = source_.get_monotonic_time();
  mutable WallTime wall_time_ = source_.get_wall_time();
  mutable MonotonicTime time_;
};

}  // namespace vrlog::io
