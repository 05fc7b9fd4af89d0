#pragma once

#include <cstddef>
#include <cstdint>

namespace vrlog {

// Requires AVX2 on x86-64. Call compute_checksum instead.
std::uint64_t compute_xxh3_avx2(const void* data, std::size_t size, std::uint64_t seed);
// Requires AVX2 on x86-64.
void clear_upper_vector_state();

}  // namespace vrlog
