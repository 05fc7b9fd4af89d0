#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace vrlog::replica {

// Returns the time between two replicas in one step of a roll, such as the drain. A step is as slow
// as kMaxStepDuration allows, because librdkafka waits several times as long as a saturated shard
// does. See journal/design/paced-rolls.md.
constexpr Duration get_time_per_replica(std::size_t replica_count) {
  constexpr Duration kMaxStepDuration = 2s;
  return std::clamp<Duration>(kMaxStepDuration / static_cast<std::int64_t>(replica_count + 1),
                              100us, 375us);
}

constexpr Duration get_step_duration(std::size_t replica_count) {
  return get_time_per_replica(replica_count) * static_cast<std::int64_t>(replica_count);
}

// Assigns start times to operations. Those of one batch get the same time, so that they share their
// writes and messages.
class Pacer {
 public:
  // Returns when an operation may start, which can be before now. It delays the next batch by
  // spacing, and a batch is full once that delay reaches batch_duration.
  MonotonicTime reserve_time(MonotonicTime now, Duration spacing, Duration batch_duration) {
    if (now >= next_batch_time_ || next_batch_time_ - batch_time_ >= batch_duration)
      batch_time_ = next_batch_time_ = std::max(now, next_batch_time_);
    next_batch_time_ += spacing;
    return batch_time_;
  }

 private:
  MonotonicTime batch_time_ = MonotonicTime::min();
  MonotonicTime next_batch_time_ = MonotonicTime::min();
};

}  // namespace vrlog::replica
