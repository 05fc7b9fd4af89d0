#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/ids.h"
#include "base/time.h"

namespace vrlog {

// How far a partition raises its leader epoch above epochs that it can only estimate.
inline constexpr std::uint32_t kLostEpochMargin = 10'000;

// Whether only a restore explains the distance between two leader epochs, or two views.
constexpr bool is_distance_of_loss(std::int64_t value, std::int64_t later_value) {
  return later_value >= kLostEpochMargin && later_value - value > kLostEpochMargin / 10;
}

// Returns the seconds since 2026, which exceed every leader epoch that view changes have reached.
inline LeaderEpoch get_clock_epoch(WallTime now) {
  constexpr std::chrono::sys_days kOrigin = std::chrono::year(2026) / 1 / 1;
  constexpr std::int64_t kMaxEpoch = 1'000'000'000;
  return LeaderEpoch{
      static_cast<std::int32_t>(std::clamp<std::int64_t>((now - kOrigin) / 1s, 0, kMaxEpoch))};
}

}  // namespace vrlog
