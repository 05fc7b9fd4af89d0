#pragma once

#include "storage/segment/block.h"

namespace vrlog::storage {

// Each of copies starts with a replica's damaged block of group. Returns a block that passes its
// checksum, if the copies that were equal restore one together with its parity.
std::optional<Buffer> combine_blocks(std::span<const Buffer> copies, GroupId group);

}  // namespace vrlog::storage
