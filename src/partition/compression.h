#pragma once

#include <cstdint>
#include <string_view>

#include "base/buffer.h"
#include "base/result.h"

namespace vrlog::partition {

// The values are those of bits 0 to 2 of a batch's attributes.
enum class Compression : std::uint8_t { kNone, kGzip, kSnappy, kLz4, kZstd };

inline constexpr std::string_view kXerialMagic{"\x82SNAPPY\0", 8};

// Returns whether snappy input starts with kXerialMagic and two 4-byte version numbers.
bool has_xerial_header(Bytes input);

Buffer compress_bytes(Compression compression, Bytes input);
// Like compress_bytes with kZstd, but at level and with the largest window that every decoder
// takes.
Buffer compress_zstd_long(Bytes input, int level);

// Returns kNoSpace if the output would exceed max_size, and kCorruption for invalid input.
// Snappy input may be raw or in the xerial framing.
Result<Buffer> decompress_bytes(Compression compression, Bytes input, std::size_t max_size);

}  // namespace vrlog::partition
