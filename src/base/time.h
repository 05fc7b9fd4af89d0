#pragma once

#include <chrono>

namespace vrlog {

using Duration = std::chrono::nanoseconds;
// For timeouts. It never decreases, and its origin is arbitrary.
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// For record timestamps. It can jump in either direction.
using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

using namespace std::chrono_literals;

}  // namespace vrlog
