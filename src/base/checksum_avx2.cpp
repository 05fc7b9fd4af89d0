// Compiled for AVX2. No other code may be in this file: the linker could choose its AVX2 copy
// of an inline function for a processor that lacks the instructions.
#include "base/checksum_avx2.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace vrlog {

std::uint64_t compute_xxh3_avx2(const void* data, std::size_t size, std::uint64_t seed) {
  return XXH3_64bits_withSeed(data, size, seed);
}

#ifdef __x86_64__
void clear_upper_vector_state() { _mm256_zeroupper(); }
#endif

}  // namespace vrlog
