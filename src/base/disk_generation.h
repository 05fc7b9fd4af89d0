#pragma once

#include <cstdint>

#include "base/ids.h"

namespace vrlog {

// Names the boots of a disk from one without proof of freshness up to the next. The upper 16 bits
// count such boots, and the lower 16 are random, so that two copies of a disk get different values.
using DiskGeneration = StrongInteger<struct DiskGenerationTag, std::uint32_t>;

constexpr std::uint32_t get_boot_count(DiskGeneration generation) {
  return generation.value >> 16U;
}

constexpr DiskGeneration make_next_generation(DiskGeneration generation,
                                              std::uint64_t random_value) {
  return DiskGeneration(((get_boot_count(generation) + 1) << 16U) |
                        static_cast<std::uint16_t>(random_value));
}

// Whether a disk at generation lacks the boot that started known_generation.
constexpr bool is_superseded(DiskGeneration generation, DiskGeneration known_generation) {
  return generation != known_generation &&
         get_boot_count(generation) <= get_boot_count(known_generation);
}

}  // namespace vrlog
