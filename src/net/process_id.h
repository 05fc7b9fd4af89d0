// The upper half of a process ID is the generation of its disk. Peers can then tell a disk that has
// moved from the copy that stayed behind, with the messages of format 1.
#pragma once

#include <optional>

#include "base/disk_generation.h"
#include "format/features.h"
#include "net/identity.h"

namespace vrlog::net {

inline ProcessId make_process_id(DiskGeneration generation, std::uint64_t random_value) {
  return ProcessId{(std::uint64_t{generation.value} << 32U) | (random_value >> 32U)};
}

inline DiskGeneration get_disk_generation(ProcessId process_id) {
  return DiskGeneration(static_cast<std::uint32_t>(process_id.value >> 32U));
}

// The process IDs that builds without format 4 have left in the metadata are wholly random.
inline std::optional<DiskGeneration> find_disk_generation(ProcessId process_id,
                                                          format::VersionRange versions) {
  if (!has_feature(versions.max, Feature::kPeerGenerations)) return std::nullopt;
  return get_disk_generation(process_id);
}

inline std::optional<DiskGeneration> find_disk_generation(const PeerIdentity& peer) {
  return find_disk_generation(peer.process_id, peer.format_support.versions);
}

}  // namespace vrlog::net
