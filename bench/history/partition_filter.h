#pragma once

#include <cstdint>
#include <optional>
#include <set>

namespace vrlog::bench {

// Selects the listed partitions, or all if there is no list.
struct PartitionFilter {
  std::optional<std::set<std::uint32_t>> partitions;

  bool contains(std::uint32_t partition) const {
    return !partitions || partitions->contains(partition);
  }
};

}  // namespace vrlog::bench
