#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/time.h"

namespace vrlog {

// Counts latencies in power-of-two buckets. It belongs to one thread; merge copies to aggregate.
struct LatencyHistogram {
  static constexpr std::size_t kBucketCount = 20;
  static constexpr Duration kFirstBound = 64us;

  // Bucket i counts latencies below get_upper_bound(i). The last bucket has no upper bound.
  std::array<std::uint64_t, kBucketCount> buckets{};
  Duration sum{};

  static constexpr Duration get_upper_bound(std::size_t index) {
    return kFirstBound * (std::int64_t{1} << index);
  }

  void record_latency(Duration latency, std::uint32_t sample_count = 1) {
    const std::size_t index = std::bit_width(static_cast<std::uint64_t>(latency / kFirstBound));
    buckets[std::min(index, kBucketCount - 1)] += sample_count;
    sum += latency * sample_count;
  }

  LatencyHistogram& operator+=(const LatencyHistogram& other) {
    std::ranges::transform(buckets, other.buckets, buckets.begin(), std::plus{});
    sum += other.sum;
    return *this;
  }
};

}  // namespace vrlog
