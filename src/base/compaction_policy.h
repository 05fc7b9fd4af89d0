#pragma once

#include <cstdint>

namespace vrlog {

// The settings of a compacted topic, with Kafka's defaults.
struct CompactionPolicy {
  // How long a tombstone stays after the compaction that removed the values before it.
  std::int64_t delete_retention_ms = 86'400'000;
  // A younger record neither disappears nor replaces an older one.
  std::int64_t min_lag_ms = 0;
  // An older record starts a compaction, whatever min_dirty_ratio says.
  std::int64_t max_lag_ms = INT64_MAX;
  // The share of a partition's bytes that must be uncompacted for a compaction to start.
  // With Kafka's 0.5, a pass would only start at twice the live bytes.
  double min_dirty_ratio = 0.4;

  bool operator==(const CompactionPolicy&) const = default;
};

}  // namespace vrlog
