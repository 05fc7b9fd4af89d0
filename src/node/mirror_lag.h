#pragma once

#include <nlohmann/json.hpp>

#include <optional>

#include "base/time.h"

namespace vrlog::node {

// A mirror stores its progress in each partition as the JSON metadata of this group's commit.
inline constexpr const char* kMirrorProgressGroup = "vrlog-mirror";

// The part of that progress from which the target decides whether a promotion would lose records.
struct MirrorLag {
  // The source's offsets beyond the copy, at the mirror's last comparison.
  std::int64_t record_count = 0;
  // The source's end had moved since the previous comparison, or that was too recent to show it.
  bool is_source_growing = false;
  // The target may not have all of these partitions yet.
  std::uint32_t source_partition_count = 0;
  // Only a following mirror sets it. Its next comparison is overdue from then on.
  std::optional<WallTime> expiry_time;
  // That of the topic. The lag is obsolete once it has changed.
  std::uint64_t promotion_count = 0;
  // A session of a mirror has a random ID, and starts a comparison after it has stored the last.
  std::uint32_t session_id = 0;
  std::uint64_t comparison_number = 0;
};

void store_mirror_lag(const MirrorLag& lag, nlohmann::json& progress);
// Returns no value if progress has none, like that of a mirror before release 1.6.0.
std::optional<MirrorLag> load_mirror_lag(const nlohmann::json& progress);
void erase_mirror_lag(nlohmann::json& progress);

}  // namespace vrlog::node
