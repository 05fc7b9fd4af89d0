#pragma once

#include "base/time.h"

namespace vrlog::io {

class Clock {
 public:
  virtual ~Clock() = default;

  virtual MonotonicTime get_monotonic_time() const = 0;
  virtual WallTime get_wall_time() const = 0;
};

}  // namespace vrlog::io
