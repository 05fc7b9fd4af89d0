#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "base/ids.h"

namespace vrlog {

// Returns the 64-bit XXH3 of bytes. Pass an earlier checksum as seed to chain them.
Checksum compute_checksum(Bytes bytes, Checksum seed = {});

// Returns the CRC-32C (Castagnoli) of bytes, as Kafka record batches store it.
std::uint32_t compute_crc32c(Bytes bytes);

}  // namespace vrlog
