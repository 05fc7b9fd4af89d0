#include "partition/compaction/schedule.h"

#include <algorithm>

namespace vrlog::partition {
namespace {

// A pass costs several syncs on each replica, so fewer bytes wait for up to this long.
constexpr std::int64_t kMinDirtySize = 4 << 20;
constexpr std::int64_t kMaxSmallPassDelayMs = 60'000;

LogTime add_duration(LogTime time, std::int64_t duration_ms) {
  return time + std::min(duration_ms, INT64_MAX / 2);
}

}  // namespace

Offset find_compactable_end(const LogState& log, const CompactionPolicy& policy, LogTime now) {
  Offset end = log.start_offset;
  for (const RetentionSpan& span : log.spans) {
    if (now - span.last_time < policy.min_lag_ms) break;
    end = span.end_offset;
  }
  return std::min(end, log.get_decided_end());
}

PassSchedule schedule_pass(const LogState& log, const TopicConfig& config, Offset examined_end,
                           LogTime now) {
  const CompactionPolicy& policy = config.compaction.value();
  PassSchedule schedule;
  if (const std::optional<LogTime> time = log.compaction.find_oldest_tombstone_time())
    schedule.tombstone_time = add_duration(*time, policy.delete_retention_ms);

  const Offset end = find_compactable_end(log, policy, now);
  std::uint64_t dirty_size = 0;
  std::optional<LogTime> first_time;
  Offset position = std::max(examined_end, log.start_offset);
  for (const RetentionSpan& span : log.spans) {
    if (span.end_offset <= position) continue;
    if (position >= end) {
      if (position < log.get_decided_end())
        schedule.review_time = add_duration(span.last_time, policy.min_lag_ms);
      break;
    }
    dirty_size += span.size;
    first_time = first_time.value_or(span.first_time);
    position = span.end_offset;
  }
  if (!first_time) return schedule;

  std::uint64_t total_size = dirty_size;
  for (const CompactedRange& range : log.compaction.ranges) total_size += range.batch_size;
  std::int64_t delay_ms = policy.max_lag_ms;
  if (static_cast<double>(dirty_size) >= policy.min_dirty_ratio * static_cast<double>(total_size)) {
    const bool is_small = std::cmp_less(dirty_size, std::min(kMinDirtySize, config.segment_bytes));
    delay_ms = is_small ? std::min({delay_ms, config.segment_ms, kMaxSmallPassDelayMs}) : 0;
  }
  schedule.dirty_time = add_duration(*first_time, delay_ms);
  return schedule;
}

}  // namespace vrlog::partition
