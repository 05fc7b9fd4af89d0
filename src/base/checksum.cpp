#include "base/checksum.h"

#include <isa-l/crc.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <climits>

#include "base/checksum_avx2.h"

namespace vrlog {
namespace {

// Multiplies modulo the polynomial of CRC-32C. The highest bit is the coefficient of x^0.
constexpr std::uint32_t multiply_polynomials(std::uint32_t left, std::uint32_t right) {
  constexpr std::uint32_t kPolynomial = 0x82f6'3b78;
  std::uint32_t product = 0;
  for (; left != 0; left <<= 1U) {
    product ^= right & -(left >> 31U);
    right = (right >> 1U) ^ (kPolynomial & -(right & 1U));
  }
  return product;
}

// Multiplying a CRC by element [index][digit] moves it in front of digit * 256^index bytes.
constexpr auto kShiftFactors = [] {
  std::array<std::array<std::uint32_t, 256>, sizeof(std::uint32_t)> tables{};
  constexpr std::uint32_t kOne = 1U << 31U;
  std::uint32_t step = kOne >> 8U;
  for (auto& table : tables) {
    std::uint32_t power = kOne;
    for (std::uint32_t& factor : table) {
      factor = power;
      power = multiply_polynomials(power, step);
    }
    step = power;
  }
  return tables;
}();

}  // namespace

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

std::uint32_t remove_crc32c_prefix(std::uint32_t crc, Bytes prefix, std::uint32_t suffix_size) {
  std::uint32_t shifted = compute_crc32c(prefix);
  for (std::size_t index = 0; suffix_size != 0; ++index, suffix_size >>= 8U)
    shifted = multiply_polynomials(shifted, kShiftFactors[index][suffix_size & 0xffU]);
  return crc ^ shifted;
}

}  // namespace vrlog
