#include "partition/partition_state.h"

#include <absl/numeric/int128.h>

#include <numeric>

#include "format/features.h"
#include "partition/mirrored_batches.h"

namespace vrlog::partition {
namespace {

// Returns the last of starts that begins at or below offset, or else the first.
template <typename Start>
auto find_start_of(const std::vector<Start>& starts, Offset offset) {
  return std::prev(std::ranges::upper_bound(std::next(starts.begin()), starts.end(), offset, {},
                                            &Start::start_offset));
}

// A merged span expires with its last record, and compaction can keep its size small for ever. So
// the cost of a pair is its share of the size plus its share of the time. These add up to at most
// 4, which limits both shares of the chosen pair to 1.6%.
void merge_cheapest_spans(std::vector<RetentionSpan>& spans, FormatVersion version) {
  const auto get_duration = [&](std::size_t first, std::size_t last) {
    return absl::uint128(
        std::max<std::int64_t>(spans[last].last_time - spans[first].first_time, 0));
  };
  const absl::uint128 total_duration = get_duration(0, spans.size() - 1) + 1;
  std::uint64_t total_size = 1;
  for (const RetentionSpan& span : spans) total_size += span.size;
  const auto get_pair_cost = [&](std::size_t index) -> absl::uint128 {
    const std::uint64_t size = spans[index].size + spans[index + 1].size;
    if (!has_feature(version, Feature::kSpanDurations)) return size;
    return (size * total_duration) + (get_duration(index, index + 1) * total_size);
  };
  std::size_t best_index = 0;
  for (std::size_t index = 1; index + 1 < spans.size(); ++index) {
    if (get_pair_cost(index) < get_pair_cost(best_index)) best_index = index;
  }
  const RetentionSpan& first = spans[best_index];
  RetentionSpan& second = spans[best_index + 1];
  second.size += first.size;
  second.first_time = first.first_time;
  second.max_timestamp = std::max(first.max_timestamp, second.max_timestamp);
  spans.erase(spans.begin() + static_cast<std::ptrdiff_t>(best_index));
}

void drop_delayed_deletions(LogState& log, Offset deleted_offset) {
  std::erase_if(log.delayed_deletions, [&](const HideRecordsCommand& delayed) {
    return delayed.deletion.offset <= deleted_offset;
  });
}

}  // namespace

LeaderEpoch LogState::find_epoch_of_offset(Offset offset) const {
  return find_start_of(epochs, offset)->epoch;
}

std::pair<storage::SegmentLayout, Offset> LogState::find_layout_and_end(Offset offset) const {
  const auto start = find_start_of(layouts, offset);
  const auto next = std::next(start);
  return {start->layout, next == layouts.end() ? end_offset : next->start_offset};
}

std::uint64_t LogState::get_retained_size() const {
  return std::transform_reduce(spans.begin(), spans.end(), std::uint64_t{0}, std::plus{},
                               [](const RetentionSpan& span) { return span.size; });
}

Result<> LogState::advance_start(Offset start) {
  if (start > end_offset) {
    return make_error(ErrorCode::kCorruption, "a command's start_offset={} exceeds end_offset={}",
                      start, end_offset);
  }
  if (start > start_offset) partial_deletion.reset();
  start_offset = std::max(start_offset, start);
  drop_delayed_deletions(*this, start_offset);
  transactions.trim_ranges(start_offset);
  layouts.erase(layouts.begin(), find_start_of(layouts, start_offset));
  epochs.erase(epochs.begin(), find_start_of(epochs, start_offset));
  std::erase_if(spans, [&](const RetentionSpan& span) { return span.end_offset <= start_offset; });
  compaction.remove_ranges_below(start_offset);
  return {};
}

std::string LogState::find_revert_blocker(FormatVersion version) const {
  if (const Offset end = std::max(compaction.end_offset, compaction.sparse_end);
      end > start_offset && !has_feature(version, Feature::kCompaction)) {
    return fmt::format(
        "compacted records or mirrored gaps below offset={}; delete the topic with --purge, or set "
        "cleanup.policy=delete and delete the records below that offset",
        end);
  }
  Offset layout_end = end_offset;
  for (auto start = layouts.rbegin(); start != layouts.rend(); ++start) {
    if (version < storage::get_first_reading_version(start->layout)) {
      return fmt::format(
          "{} segments below offset={}; wait until retention has removed them, or delete the "
          "records below that offset",
          start->layout == storage::kBlockLayout ? "compressed" : "compact", layout_end);
    }
    layout_end = start->start_offset;
  }
  if (!partial_deletion || version >= DeleteRecordsCommand::kFirstVersion) return {};
  return fmt::format(
      "DeleteRecords inside a batch, whose deleted records would reappear; delete the records "
      "below offset={}",
      partial_deletion->batch_end);
}

Offset LogState::skip_to_timestamp(std::int64_t timestamp) const {
  const auto span = std::ranges::find_if(
      spans, [&](const RetentionSpan& other) { return other.max_timestamp >= timestamp; });
  return span == spans.begin() ? start_offset : std::prev(span)->end_offset;
}

void PartitionState::start_epoch(LeaderEpoch epoch) {
  const EpochStart next{.epoch = epoch, .start_offset = log.end_offset};
  if (log.epochs.back().start_offset == log.end_offset) log.epochs.pop_back();
  log.epochs.push_back(next);
}

void PartitionState::select_format(FormatVersion version) {
  format_version = version;
  log.origins.select_format(version);
  producers.select_format(version);
  if (version < kTransactionVersion) log.transactions = {};
  if (!has_feature(version, Feature::kCompaction)) log.compaction = {};
  storage::SegmentLayout layout = storage::kSegmentLayout1;
  if (has_feature(version, Feature::kCompactLayout)) layout = storage::kCompactLayout;
  if (has_feature(version, Feature::kBlockLayout)) layout = storage::kBlockLayout;
  if (log.layouts.back().layout == layout) return;
  if (std::max(log.layouts.back().start_offset, log.start_offset) == log.end_offset)
    log.layouts.pop_back();
  if (log.layouts.empty() || log.layouts.back().layout != layout)
    log.layouts.push_back({layout, log.end_offset});
}

Result<> PartitionState::apply_command(const AppendCommand& command) {
  log.log_time = command.log_time;
  if (command.starts_segment || log.spans.empty()) {
    if (log.spans.size() >= kMaxSpanCount) merge_cheapest_spans(log.spans, format_version);
    log.spans.push_back({.end_offset = log.end_offset, .first_time = log.log_time});
  }
  RetentionSpan& span = log.spans.back();
  for (Bytes rest = command.batches; !rest.empty();) {
    const BatchView batch(rest);
    if (!storage::starts_with_batch(rest) || batch.get_base_offset() != log.end_offset) {
      return make_error(ErrorCode::kCorruption, "append command has no batch at end_offset={}",
                        log.end_offset);
    }
    if (batch.is_transactional()) [[unlikely]]
      TRY(log.transactions.apply_batch(batch, log.log_time));
    log.end_offset = batch.get_end_offset();
    if (has_mirrored_gap(batch)) log.compaction.sparse_end = log.end_offset;
    span.max_timestamp = std::max(span.max_timestamp, batch.get_max_timestamp());
    rest = rest.subspan(batch.get_size());
  }
  producers.apply_batches(command.batches, log.log_time);
  for (const BatchOrigin& origin : command.origins)
    log.origins.record_batch(origin, log.end_offset, log.log_time);
  span.end_offset = log.end_offset;
  span.size += command.batches.size();
  span.last_time = log.log_time;
  return {};
}

Result<> PartitionState::apply_command(const ExpireCommand& command) {
  TRY(log.advance_start(command.start_offset));
  log.log_time = command.log_time;
  log.last_expiry_time = command.log_time;
  producers.expire_producers(command, [this](std::int64_t producer_id) {
    log.expired_producers.add_producer(producer_id);
  });
  return {};
}

Result<> PartitionState::apply_command(const DeleteRecordsCommand& command) {
  if (command.offset <= log.get_restorable_offset()) return {};
  TRY(log.advance_start(command.batch_start));
  if (command.offset > command.batch_start) log.partial_deletion = command;
  drop_delayed_deletions(log, command.offset);
  return {};
}

Result<> PartitionState::apply_command(const HideRecordsCommand& command) {
  log.log_time = command.log_time;
  if (command.deletion.offset <= log.get_low_watermark()) return {};
  if (log.delayed_deletions.size() >= kMaxDelayedDeletionCount) log.delayed_deletions.pop_back();
  log.delayed_deletions.push_back(command);
  return {};
}

Result<> PartitionState::apply_command(const UndeleteRecordsCommand& /*command*/) {
  log.delayed_deletions.clear();
  return {};
}

Result<> PartitionState::apply_command(const SkipOffsetsCommand& command) {
  if (log.start_offset != log.end_offset || command.offset < log.end_offset) {
    return make_error(ErrorCode::kCorruption, "a command skips from offsets [{}, {}) to offset={}",
                      log.start_offset, log.end_offset, command.offset);
  }
  log.end_offset = command.offset;
  return log.advance_start(command.offset);
}

Result<> PartitionState::apply_command(const TransactionCommand& command) {
  log.transactions.apply_command(command);
  return {};
}

Result<> PartitionState::apply_command(const CompactCommand& command) {
  if (command.revision != log.compaction.revision + 1) return {};
  if (command.start > log.get_segment_start() || command.start >= command.end ||
      command.end > log.end_offset) {
    return make_error(ErrorCode::kCorruption,
                      "a command compacts offsets [{}, {}), but the segments hold [{}, {})",
                      command.start, command.end, log.get_segment_start(), log.end_offset);
  }
  log.log_time = command.log_time;
  log.compaction.replace_ranges(command);
  log.compaction.remove_ranges_below(log.start_offset);
  log.transactions.trim_ranges(log.get_segment_start());
  for (const auto& [offset, size] : command.reductions) {
    const auto span = std::ranges::upper_bound(log.spans, offset, {}, &RetentionSpan::end_offset);
    if (offset >= log.start_offset && span != log.spans.end())
      span->size = std::max<std::int64_t>(static_cast<std::int64_t>(span->size) - size, 0);
  }
  return {};
}

}  // namespace vrlog::partition
