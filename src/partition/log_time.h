#pragma once

#include <cstdint>

#include "base/strong_integer.h"

namespace vrlog::partition {

// The milliseconds that the partition's primaries have measured on an io::RunningClock. Each
// primary continues from the last committed value, so log time never runs ahead of real time,
// whatever wall clocks and record timestamps say. Retention and producer expiry use it.
using LogTime = StrongInteger<struct LogTimeTag, std::int64_t>;

}  // namespace vrlog::partition
