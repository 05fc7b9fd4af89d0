#pragma once

#include <cstddef>

#include "base/ids.h"

namespace vrlog::storage {

// Returns the shard that hosts a node's replica of group. Data directories depend on this mapping.
constexpr std::size_t get_shard_index(GroupId group, std::size_t shard_count) {
  return (std::size_t{group.topic.value} + group.partition) % shard_count;
}

static_assert(get_shard_index(kControlGroup, 4) == 0);

}  // namespace vrlog::storage
