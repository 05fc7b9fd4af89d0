#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "base/ids.h"

namespace vrlog {

// Returns the 64-bit XXH3 of bytes. Pass an earlier checksum as seed to chain them.
Checksum compute_checksum(Bytes bytes, Checksum seed = {});

// Returns the CRC-32C (Castagnoli) of bytes, as Kafka record batches store it.
std::uint32_t compute_crc32c(Bytes bytes);
// Returns the CRC-32C of the suffix_size bytes that follow prefix, from the crc of both.
std::uint32_t remove_crc32c_prefix(std::uint32_t crc, Bytes prefix, std::uint32_t suffix_size);

}  // namespace vrlog
