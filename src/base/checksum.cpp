#include "base/checksum.h"

#include <isa-l/crc.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <climits>

#include "base/checksum_avx2.h"

namespace vrlog {

Checksum compute_checksum(Bytes bytes, Checksum seed) {
#ifdef __x86_64__
  // XXH3 uses vector instructions only above 240 bytes.
  if (bytes.size() > XXH3_MIDSIZE_MAX && __builtin_cpu_supports("avx2")) {
    return Checksum{compute_xxh3_avx2(bytes.data(), bytes.size(), seed.value)};
  }
#endif
  return Checksum{XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed.value)};
}

std::uint32_t compute_crc32c(Bytes bytes) {
  CHECK(bytes.size() <= INT_MAX, "size={}", bytes.size());
  // ISA-L only reads the buffer, but does not declare it const.
  auto* data = const_cast<std::uint8_t*>(bytes.data());
  const std::uint32_t crc = ~crc32_iscsi(data, static_cast<int>(bytes.size()), UINT32_MAX);
#ifdef __x86_64__
  // The AVX-512 code of ISA-L 2.30 omits this, so the next SSE instruction would take longer than
  // the CRC of a small batch.
  if (__builtin_cpu_supports("avx2")) clear_upper_vector_state();
#endif
  return crc;
}

}  // namespace vrlog
