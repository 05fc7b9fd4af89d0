#include "cli/mirror/tombstone_guard.h"

#include "cli/mirror/copy_comparison.h"
#include "cli/mirror/source_log.h"

namespace vrlog::cli {
namespace {

// A timestamp further in the future than max_age_ms is no time of an append.
bool is_recent(std::int64_t timestamp, std::int64_t max_age_ms) {
  return timestamp > 0 &&
         std::abs((get_system_time().time_since_epoch() / 1ms) - timestamp) < max_age_ms;
}

}  // namespace

void TombstoneGuard::record_source_ends(const OffsetMap& ends, WallTime time) {
  for (const auto& [id, end] : ends) {
    latest_ends_[id] = {end, time};
    awaited_ends_.emplace(id, latest_ends_.at(id));
  }
}

MirrorResult<bool> TombstoneGuard::check_partition(const PartitionId& id, CopyProgress& progress) {
  TombstoneCheck& check = progress.tombstone_check;
  const auto setting = context_.tombstone_retentions_ms.find(id.topic);
  const std::int64_t retention_ms =
      setting == context_.tombstone_retentions_ms.end() ? INT64_MAX : setting->second;
  check.retention_ms = std::min(check.retention_ms, retention_ms);
  // The gap and the time are read after the position, so they cover it.
  const std::int64_t position = context_.status.get_position(id);
  const bool needs_comparison =
      context_.status.get_gap_end(id) > check.source_offset &&
      (get_system_time().time_since_epoch() / 1ms) - check.time_ms >= check.retention_ms;
  const SourceEnd latest_end = latest_ends_.at(id);
  const SourceEnd end = position >= latest_end.offset ? latest_end : awaited_ends_.at(id);
  if (position < end.offset) return !needs_comparison;
  if (needs_comparison) {
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    if (context_.options.should_follow && start_time < next_comparison_times_[id]) return false;
    TRY(compare_keys(id, progress, position));
    constexpr int kComparisonIntervalFactor = 10;
    next_comparison_times_[id] =
        start_time + (kComparisonIntervalFactor * (std::chrono::steady_clock::now() - start_time));
  }
  check = {end.time.time_since_epoch() / 1ms, position, retention_ms};
  awaited_ends_[id] = latest_end;
  return true;
}

MirrorResult<> TombstoneGuard::compare_keys(const PartitionId& id, CopyProgress& progress,
                                            std::int64_t position) {
  const CopyComparison comparison =
      TRY(compare_copy(context_, id, progress, ComparisonScope::kWholeCopy));
  const std::optional<CopyDifference>& difference = comparison.difference;
  if (!difference) return {};
  if (difference->kind != CopyDifference::Kind::kUnverifiableKey)
    return report_difference(id, *difference, progress.was_compacted);
  const TombstoneCheck& check = progress.tombstone_check;
  // Without the time of a check, only the record before a gap bounds the age of a tombstone in it.
  if (check.time_ms == 0 && is_recent(comparison.timestamp_before_gap, check.retention_ms))
    return {};
  // Markers and aborted records are gaps too, but none of them was a tombstone.
  if (!SourceLog(context_.options.source_properties, *context_.source)
           .is_dense(id, {check.get_unchecked_start(), position}))
    progress.unverified_end = std::max(progress.unverified_end.value_or(0), difference->offset);
  return {};
}

}  // namespace vrlog::cli
