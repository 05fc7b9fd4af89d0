#pragma once

#include <algorithm>

#include "format/features.h"
#include "format/version.h"

namespace vrlog::format {

// The bytes of an entry's frame that are not its command, with room for later format versions.
inline constexpr std::size_t kEntryOverhead = 256;
// The bytes that a partition adds to one batch to make it a command.
inline constexpr std::size_t kCommandOverhead = 256;

// The largest entry in a WAL write of 8 MiB.
inline constexpr std::size_t kMaxRegularEntrySize = 8'052'640;
inline constexpr std::size_t kMaxRegularCommandSize = kMaxRegularEntrySize - kEntryOverhead;

// max_command_size is the limit of the smallest WAL.
constexpr std::size_t get_max_batch_size(FormatVersion version,
                                         std::size_t max_command_size = SIZE_MAX) {
  if (!has_feature(version, Feature::kLargeEntries))
    max_command_size = std::min(max_command_size, kMaxRegularCommandSize);
  return max_command_size - kCommandOverhead;
}

}  // namespace vrlog::format
