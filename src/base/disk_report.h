#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

namespace vrlog {

// One working data directory. The sizes are in bytes.
struct DiskReport {
  std::uint64_t total_size = 0;
  std::uint64_t available_size = 0;
  // With less available the disk is nearly full, and stores no copy for a move or a rebuild.
  std::uint64_t reserved_size = 0;
  // The time until it refuses appends at its recent rate. Absent unless it is filling.
  std::optional<std::uint32_t> seconds_until_full;

  bool operator==(const DiskReport&) const = default;

  std::uint64_t get_usable_size() const {
    return available_size - std::min(available_size, reserved_size);
  }

  static void visit_fields(auto& self, auto& field) {
    field("total_size", self.total_size);
    field("available_size", self.available_size);
    field("reserved_size", self.reserved_size);
    field("seconds_until_full", self.seconds_until_full);
  }
};

}  // namespace vrlog
