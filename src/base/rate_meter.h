#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace vrlog {

// The exponentially weighted rate of a signed quantity since start_time.
class RateMeter {
 public:
  static constexpr Duration kTimeConstant = 1h;

  explicit RateMeter(MonotonicTime start_time = {})
      : start_time_(start_time), update_time_(start_time) {}

  void add_amount(double amount, MonotonicTime now) {
    weighted_sum_ = (weighted_sum_ * get_decay(now - update_time_)) + amount;
    update_time_ = now;
  }

  // Returns the amount per second, or 0 until the meter has run for min_age, which is positive.
  double get_rate(MonotonicTime now, Duration min_age) const {
    if (now - start_time_ < min_age) return 0;
    return weighted_sum_ * get_decay(now - update_time_) /
           ((kTimeConstant / 1.0s) * (1 - get_decay(now - start_time_)));
  }

 private:
  static double get_decay(Duration duration) {
    return std::exp(-(std::max(duration, Duration{}) / 1.0s) / (kTimeConstant / 1.0s));
  }

  MonotonicTime start_time_;
  MonotonicTime update_time_;
  double weighted_sum_ = 0;
};

}  // namespace vrlog
