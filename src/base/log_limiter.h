#pragma once

#include <cstdint>

#include "base/time.h"

namespace vrlog {

// Limits the log lines that an untrusted client can cause.
class LogLimiter {
 public:
  bool admit_line(MonotonicTime now) {
    if (now >= interval_end_) {
      interval_end_ = now + 1s;
      line_count_ = 0;
    }
    return ++line_count_ <= kMaxLinesPerSecond;
  }

 private:
  static constexpr std::uint32_t kMaxLinesPerSecond = 10;

  MonotonicTime interval_end_;
  std::uint32_t line_count_ = 0;
};

}  // namespace vrlog
