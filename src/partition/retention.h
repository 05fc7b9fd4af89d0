#pragma once

#include <absl/functional/function_ref.h>

#include <cmath>
#include <optional>

#include "partition/partition_state.h"
#include "partition/requests.h"
#include "partition/topic_config.h"
#include "vsr/state_machine.h"

// The primary's policy for sealing segments and for expiring records and producers.
namespace vrlog::partition {

// How long an idle producer is remembered, unless the producer table is half full.
inline constexpr std::int64_t kProducerLifetimeMs = kMillisecondsPerDay;

// The oldest retained span, if it exceeds retention_bytes by more than any segment that was written
// under that limit could. Such a span expires in part.
struct OversizedSpan {
  vsr::OffsetRange range;
  // The size of the span when it was whole.
  std::uint64_t size = 0;
  // The bytes at its end that the limit keeps.
  std::uint64_t kept_size = 0;
  // The excess that is not worth a cut.
  std::uint64_t tolerance = 0;

  // Assumes that all records have one size.
  std::int64_t estimate_kept_count() const {
    return std::llround(std::ceil(static_cast<double>(range.end - range.start) *
                                  static_cast<double>(kept_size) / static_cast<double>(size)));
  }
};

// Returns the offset, at least the log's start, below which the records of a span may expire.
using CutFinder = absl::FunctionRef<Offset(const OversizedSpan&)>;

// A small retention_bytes lowers it, because retention deletes whole segments.
std::uint64_t get_max_segment_size(const TopicConfig& config);

// The log time after which a segment is sealed, so that its first records can expire on time.
std::int64_t get_max_segment_age_ms(const TopicConfig& config);

// Returns the offset below which config expires the records at now.
Offset find_retention_start(const LogState& log, const TopicConfig& config, LogTime now,
                            CutFinder find_cut);

// Returns the command that the primary should propose at now, if any. It removes the records below
// start_offset.
std::optional<ExpireCommand> plan_expiry(const PartitionState& state, const TopicConfig& config,
                                         LogTime now, Offset start_offset);

// Returns for how long after now this state and config call for no ExpireCommand.
Duration compute_expiry_delay(const PartitionState& state, const TopicConfig& config, LogTime now);

// The figures of an OversizedSpan are estimates. They omit what config, the present one, expires.
PreviewRetentionReply preview_retention(const LogState& log, const TopicConfig& config,
                                        const PreviewRetentionRequest& request, LogTime now);

}  // namespace vrlog::partition
