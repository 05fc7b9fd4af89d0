#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "base/time.h"

namespace vrlog::environment {

// Uniform in [min, max], except that a fraction spike_probability is uniform in [max, spike_max].
struct DelayDistribution {
  Duration min{};
  Duration max{};
  double spike_probability = 0;
  Duration spike_max{};
};

// SplitMix64. Unlike the distributions of <random>, a seed gives the same values everywhere.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) {}

  std::uint64_t generate_bits() {
    std::uint64_t bits = state_ += 0x9e37'79b9'7f4a'7c15;
    bits = (bits ^ (bits >> 30U)) * 0xbf58'476d'1ce4'e5b9;
    bits = (bits ^ (bits >> 27U)) * 0x94d0'49bb'1331'11eb;
    return bits ^ (bits >> 31U);
  }

  // Returns a value in [0, bound), or 0 if bound is 0.
  std::uint64_t generate_below(std::uint64_t bound) {
    return static_cast<std::uint64_t>((static_cast<__uint128_t>(generate_bits()) * bound) >> 64U);
  }

  // Returns a value in [min, max].
  std::uint64_t generate_between(std::uint64_t min, std::uint64_t max) {
    return min + generate_below(max - min + 1);
  }

  bool generate_bool(double probability = 0.5) {
    return probability > 0 && static_cast<double>(generate_bits() >> 11U) * 0x1p-53 < probability;
  }

  Duration generate_duration(Duration min, Duration max) {
    return Duration(generate_between(min.count(), std::max(min, max).count()));
  }

  Duration generate_delay(const DelayDistribution& delay) {
    return generate_bool(delay.spike_probability) ? generate_duration(delay.max, delay.spike_max)
                                                  : generate_duration(delay.min, delay.max);
  }

  void fill_bytes(MutableBytes output) {
    for (std::uint8_t& byte : output) byte = static_cast<std::uint8_t>(generate_bits());
  }

  template <typename Range>
  auto& choose_element(Range& range) {
    CHECK(!std::empty(range));
    return *std::next(std::begin(range), generate_below(std::size(range)));
  }

 private:
  std::uint64_t state_;
};

}  // namespace vrlog::environment
