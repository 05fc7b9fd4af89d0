#include "partition/compaction/compaction_state.h"

#include <algorithm>

namespace vrlog::partition {
namespace {

Offset get_range_end(const CompactedRange& range) { return range.file.end; }

std::optional<Offset> find_first_tombstone(const std::vector<CompactedRange>& ranges) {
  for (const CompactedRange& range : ranges) {
    if (range.first_tombstone) return range.first_tombstone;
  }
  return std::nullopt;
}

void prune_times(CompactionState& state) {
  std::vector<CompactionTime>& times = state.times;
  const Offset first_offset = find_first_tombstone(state.ranges).value_or(state.end_offset);
  std::erase_if(times, [&](const CompactionTime& time) { return time.end_offset <= first_offset; });
  if (times.size() <= kMaxCompactionTimeCount) return;
  // The records of the removed element and of its successor then share the later time.
  const auto get_merged_duration = [&](std::size_t index) {
    return times[index + 1].log_time - times[index - 1].log_time;
  };
  std::size_t best_index = 1;
  for (std::size_t index = 2; index + 1 < times.size(); ++index) {
    if (get_merged_duration(index) < get_merged_duration(best_index)) best_index = index;
  }
  times.erase(times.begin() + static_cast<std::ptrdiff_t>(best_index));
}

}  // namespace

std::span<const CompactedRange> CompactionState::list_ranges_from(Offset offset) const {
  return {std::ranges::upper_bound(ranges, offset, {}, &get_range_end), ranges.end()};
}

bool CompactionState::has_file(const format::RangeFile& file) const {
  const std::span<const CompactedRange> later = list_ranges_from(file.end - 1);
  return !later.empty() && later.front().file == file;
}

Offset CompactionState::find_end_at_time(LogTime log_time) const {
  Offset end;
  for (const CompactionTime& time : times) {
    if (time.log_time > log_time) break;
    end = time.end_offset;
  }
  return end;
}

std::optional<LogTime> CompactionState::find_oldest_tombstone_time() const {
  return times.empty() ? std::nullopt : std::optional(times.front().log_time);
}

Result<> CompactionState::check_command(const CompactCommand& command) const {
  if (command.revision != revision + 1) {
    return make_error(ErrorCode::kUnavailable, "revision={} does not follow revision={}",
                      command.revision, revision);
  }
  for (const Offset bound : {command.start, command.end}) {
    const std::span<const CompactedRange> later = list_ranges_from(bound);
    if (later.empty() || later.front().file.start >= bound ||
        std::ranges::binary_search(ranges, bound, {}, &get_range_end))
      continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "offset={} lies inside the compacted range [{}, {})", bound,
                      later.front().file.start, later.front().file.end);
  }
  return {};
}

void CompactionState::replace_ranges(const CompactCommand& command) {
  const auto first = std::ranges::upper_bound(ranges, command.start, {}, &get_range_end);
  const auto last = std::ranges::upper_bound(ranges, command.end, {}, &get_range_end);
  const auto next = ranges.erase(first, last);
  if (command.result) ranges.insert(next, *command.result);
  if (command.end > end_offset) times.push_back({command.end, command.log_time});
  end_offset = std::max(end_offset, command.end);
  examined_end = std::max({examined_end, command.examined_end, end_offset});
  revision = command.revision;
  prune_times(*this);
}

void CompactionState::remove_ranges_below(Offset start_offset) {
  ranges.erase(ranges.begin(), std::ranges::upper_bound(ranges, start_offset, {}, &get_range_end));
  prune_times(*this);
}

}  // namespace vrlog::partition
