#include "base/byte_size.h"

#include <fmt/format.h>

#include <array>
#include <bit>
#include <cmath>

namespace vrlog {

std::string format_bytes(std::uint64_t size) {
  constexpr std::array kUnits{"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  const int index = static_cast<int>(std::bit_width(size | 1U) - 1) / 10;
  return fmt::format("{:.{}f} {}", std::ldexp(size, -10 * index), index == 0 ? 0 : 1,
                     kUnits.at(index));
}

}  // namespace vrlog
