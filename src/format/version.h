#pragma once

#include <cstdint>

#include "base/ids.h"

namespace vrlog::format {

inline constexpr FormatVersion kFormat1{1};

// An inclusive range of format versions. The default contains every version.
struct VersionRange {
  FormatVersion min = kFormat1;
  FormatVersion max{UINT16_MAX};

  constexpr bool contains(FormatVersion version) const { return min <= version && version <= max; }
  constexpr bool overlaps(VersionRange other) const { return min <= other.max && other.min <= max; }
  constexpr bool operator==(const VersionRange&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("min", self.min);
    field("max", self.max);
  }
};

// The format versions that this build reads and writes.
extern const VersionRange kSupportedVersions;

}  // namespace vrlog::format

template <>
struct fmt::formatter<vrlog::format::VersionRange> : fmt::formatter<fmt::string_view> {
  static auto format(vrlog::format::VersionRange range, format_context& context) {
    return fmt::format_to(context.out(), "[{}, {}]", range.min, range.max);
  }
};
