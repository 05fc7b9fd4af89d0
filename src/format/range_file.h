#pragma once

#include <compare>
#include <cstdint>

#include "base/ids.h"
#include "format/features.h"

namespace vrlog::format {

// Identifies an immutable file with the records that compaction has kept of the offsets [start,
// end). The file has the same bytes on every replica.
struct RangeFile {
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kCompaction);

  Offset start;
  Offset end;
  // Counts the partition's compaction commands, up to the one that names this file.
  std::uint64_t revision = 0;
  // That of the primary that wrote it. Only that primary can commit it.
  LeaderEpoch leader_epoch;
  std::uint64_t size = 0;
  // Chains the checksums of the file's blocks.
  Checksum checksum;

  auto operator<=>(const RangeFile&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("start", self.start);
    field("end", self.end);
    field("revision", self.revision);
    field("leader_epoch", self.leader_epoch);
    field("size", self.size);
    field("checksum", self.checksum);
  }
};

}  // namespace vrlog::format
