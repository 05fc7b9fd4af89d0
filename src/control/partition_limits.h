#pragma once

#include <cstdint>

namespace vrlog::control {

struct PartitionLimits {
  std::uint32_t max_topic_count = 0;
  // Of all user topics that are not purged.
  std::uint32_t max_cluster_count = 0;
};

// From Feature::kPartitionLimits on.
inline constexpr PartitionLimits kPartitionLimits{25'000, 100'000};
// Release 1.5.0 refuses every change of a larger topic.
inline constexpr PartitionLimits kLegacyPartitionLimits{10'000, 50'000};

}  // namespace vrlog::control
