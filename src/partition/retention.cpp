#include "partition/retention.h"

namespace vrlog::partition {
namespace {

constexpr std::int64_t kMillisecondsPerMinute = 60'000;
// Applies when the producer table is half full. It is three times the longest default delivery
// timeout of the stock clients.
constexpr std::int64_t kShortProducerLifetimeMs = 15 * kMillisecondsPerMinute;

// Returns the time by which expiry may be late: a sixteenth of retention_ms, at most max_ms.
std::int64_t get_time_granularity_ms(const TopicConfig& config, std::int64_t max_ms) {
  if (config.retention_ms < 0) return max_ms;
  return std::min(std::max<std::int64_t>(config.retention_ms / 16, 1000), max_ms);
}

// The periodic command also commits the log time of an idle partition. The next primary loses only
// the time since the last one.
std::int64_t get_expiry_interval_ms(const PartitionState& state, const TopicConfig& config) {
  const std::int64_t max_ms = (state.producers.is_half_full() ? 1 : 10) * kMillisecondsPerMinute;
  return state.log.spans.empty() ? max_ms : get_time_granularity_ms(config, max_ms);
}

// Returns the time until the next periodic command. It is earlier while a transaction is open in an
// idle partition, so that the next primary reports most of that transaction's age.
std::int64_t get_periodic_delay_ms(const PartitionState& state, const TopicConfig& config,
                                   LogTime now) {
  constexpr std::int64_t kMinAgeIntervalMs = 5000;
  const LogState& log = state.log;
  const std::int64_t delay_ms =
      get_expiry_interval_ms(state, config) - (now - log.last_expiry_time);
  const std::int64_t idle_ms = now - log.log_time;
  if (log.transactions.open_offsets.empty()) return delay_ms;
  // This keeps the search for the oldest transaction out of a busy partition's ticks.
  if (idle_ms < kMinAgeIntervalMs) return std::min(delay_ms, kMinAgeIntervalMs - idle_ms);
  const std::int64_t stored_age_ms = log.log_time - log.transactions.find_oldest_start().value();
  return std::min(delay_ms, (stored_age_ms / 4) - idle_ms);
}

std::int64_t get_size_granularity(const TopicConfig& config) {
  constexpr std::int64_t kMinGranularity = std::int64_t{1} << 20U;
  return std::max(config.retention_bytes / 4, kMinGranularity);
}

// A span keeps its size after a cut. Returns the bytes of the first span that config has expired.
std::uint64_t estimate_cut_size(const LogState& log, const TopicConfig& config) {
  std::uint64_t cut_size = 0;
  const auto record_cut = [&](const OversizedSpan& span) {
    if (span.range.start == log.start_offset) cut_size = span.size - span.kept_size;
    return span.range.start;
  };
  find_retention_start(log, {.retention_ms = -1, .retention_bytes = config.retention_bytes}, {},
                       record_cut);
  return cut_size;
}

}  // namespace

std::uint64_t get_max_segment_size(const TopicConfig& config) {
  // A pass writes the survivors of a whole segment before it frees that segment.
  constexpr std::int64_t kMaxCompactedSegmentSize = std::int64_t{64} << 20U;
  const std::int64_t max_size = config.compaction
                                    ? std::min(config.segment_bytes, kMaxCompactedSegmentSize)
                                    : config.segment_bytes;
  return config.retention_bytes < 0 ? max_size : std::min(max_size, get_size_granularity(config));
}

std::int64_t get_max_segment_age_ms(const TopicConfig& config) {
  std::int64_t max_ms = config.segment_ms;
  // Compaction waits until the last record of a segment has that age.
  if (config.compaction && config.compaction->min_lag_ms > 0)
    max_ms = std::min(max_ms, std::max<std::int64_t>(config.compaction->min_lag_ms / 16, 1000));
  return get_time_granularity_ms(config, max_ms);
}

Offset find_retention_start(const LogState& log, const TopicConfig& config, LogTime now,
                            CutFinder find_cut) {
  Offset start = log.start_offset;
  std::int64_t excess_size = -1;
  if (config.retention_bytes >= 0) {
    excess_size = static_cast<std::int64_t>(log.get_retained_size()) - config.retention_bytes;
  }
  for (const RetentionSpan& span : log.spans) {
    const bool is_old = config.retention_ms >= 0 && now - span.last_time > config.retention_ms;
    if (!is_old && std::cmp_less(excess_size, span.size)) {
      if (excess_size <= get_size_granularity(config)) break;
      return std::max(
          start, find_cut({.range = {start, span.end_offset},
                           .size = span.size,
                           .kept_size = span.size - excess_size,
                           .tolerance = static_cast<std::uint64_t>(get_size_granularity(config))}));
    }
    excess_size -= static_cast<std::int64_t>(span.size);
    start = span.end_offset;
  }
  return start;
}

std::optional<ExpireCommand> plan_expiry(const PartitionState& state, const TopicConfig& config,
                                         LogTime now, Offset start_offset) {
  if (state.log.spans.empty() && state.producers.is_empty()) return std::nullopt;
  const bool is_half_full = state.producers.is_half_full();
  const ExpireCommand command{
      .log_time = now,
      .start_offset = start_offset,
      .min_producer_time = now - (is_half_full ? kShortProducerLifetimeMs : kProducerLifetimeMs)};
  if (command.start_offset > state.log.start_offset ||
      get_periodic_delay_ms(state, config, now) <= 0) {
    return command;
  }
  return std::nullopt;
}

Duration compute_expiry_delay(const PartitionState& state, const TopicConfig& config, LogTime now) {
  const LogState& log = state.log;
  if (log.spans.empty() && state.producers.is_empty()) return Duration::max();
  const auto cut_all = [](const OversizedSpan& span) { return span.range.end; };
  if (find_retention_start(log, config, now, cut_all) > log.start_offset) return Duration::zero();
  std::int64_t delay_ms = get_periodic_delay_ms(state, config, now);
  if (!log.spans.empty() && config.retention_ms >= 0) {
    const std::int64_t age_ms = std::max<std::int64_t>(now - log.spans.front().last_time, 0);
    delay_ms = std::min(delay_ms - 1, config.retention_ms - age_ms) + 1;
  }
  return std::max<std::int64_t>(delay_ms, 0) * 1ms;
}

PreviewRetentionReply preview_retention(const LogState& log, const TopicConfig& config,
                                        const PreviewRetentionRequest& request, LogTime now) {
  const std::uint64_t expired_size = estimate_cut_size(log, config);
  std::uint64_t cut_size = 0;
  const auto estimate_cut = [&](OversizedSpan span) {
    cut_size = span.size - span.kept_size;
    if (span.range.start == log.start_offset) span.size -= expired_size;
    if (span.size <= span.kept_size) return span.range.start;
    return span.range.start + (span.range.end - span.range.start - span.estimate_kept_count());
  };
  const Offset start = find_retention_start(
      log, {.retention_ms = request.retention_ms, .retention_bytes = request.retention_bytes},
      now + request.delay_ms, estimate_cut);
  PreviewRetentionReply reply{
      .record_count = std::max<std::int64_t>(start - log.get_low_watermark(), 0), .size = cut_size};
  for (const RetentionSpan& span : log.spans)
    reply.size += span.end_offset <= start ? span.size : 0;
  reply.size -= std::min<std::uint64_t>(reply.size, expired_size);
  return reply;
}

}  // namespace vrlog::partition
