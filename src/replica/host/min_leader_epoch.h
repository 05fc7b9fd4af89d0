#pragma once

#include <algorithm>

#include "base/epoch_clock.h"
#include "format/entry.h"

// A consumer detects a truncation only if the records after it have a leader epoch above every lost
// one. A partition that resumes after a loss therefore starts in a view with a high number, which
// is the minimum of its leader epoch. Each member stores a view before it votes, so the minimum
// survives restarts, and applies to whichever member becomes the primary.
namespace vrlog::replica {

// Leaves room for later view changes.
inline constexpr std::uint32_t kMaxMinEpoch = 2'000'000'000;

inline LeaderEpoch derive_min_leader_epoch(View view) {
  if (view.value < kLostEpochMargin) return {};
  return LeaderEpoch{static_cast<std::int32_t>(std::min(view.value, kMaxMinEpoch))};
}

}  // namespace vrlog::replica
