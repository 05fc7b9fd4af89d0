#pragma once

#include <optional>

#include "partition/partition_state.h"
#include "partition/topic_config.h"

// The primary's policy for starting a compaction pass.

namespace vrlog::partition {

// Returns the offset below which records may replace earlier ones at now.
Offset find_compactable_end(const LogState& log, const CompactionPolicy& policy, LogTime now);

struct PassSchedule {
  // When the uncompacted records, and when a tombstone, next call for a pass.
  std::optional<LogTime> dirty_time;
  std::optional<LogTime> tombstone_time;
  // When more records become compactable.
  std::optional<LogTime> review_time;
};

// config has a compaction policy. Earlier passes have read the records below examined_end.
PassSchedule schedule_pass(const LogState& log, const TopicConfig& config, Offset examined_end,
                           LogTime now);

}  // namespace vrlog::partition
