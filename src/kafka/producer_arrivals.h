#pragma once

#include <array>
#include <atomic>

#include "base/time.h"

namespace vrlog::kafka {

// Records when a connection of each user and client ID last sent its first batch without
// idempotence. The event loops of a node share it. See ClientLiveness.
class ProducerArrivals {
 public:
  // Connections of an earlier process may have arrived until start_time.
  explicit ProducerArrivals(MonotonicTime start_time = {}) {
    for (std::atomic<MonotonicTime>& time : times_) time = start_time;
  }

  // Clients share slots, so the result can be too late.
  MonotonicTime get_arrival_time(std::uint64_t client_hash) const {
    return times_[client_hash % kSlotCount];
  }

  void record_arrival(std::uint64_t client_hash, MonotonicTime now) {
    std::atomic<MonotonicTime>& slot = times_[client_hash % kSlotCount];
    MonotonicTime previous = slot;
    while (previous < now && !slot.compare_exchange_weak(previous, now)) {
    }
  }

 private:
  static constexpr std::size_t kSlotCount = 4096;

  std::array<std::atomic<MonotonicTime>, kSlotCount> times_;
};

}  // namespace vrlog::kafka
