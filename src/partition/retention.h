#pragma once

#include <optional>

#include "partition/partition_state.h"
#include "partition/requests.h"
#include "partition/topic_config.h"

// The primary's policy for sealing segments and for expiring records and producers.
namespace vrlog::partition {

// How long an idle producer is remembered, unless the producer table is half full.
inline constexpr std::int64_t kProducerLifetimeMs = kMillisecondsPerDay;

// A small retention_bytes lowers it, because retention deletes whole segments.
std::uint64_t get_max_segment_size(const TopicConfig& config);

// The log time after which a segment is sealed, so that its first records can expire on time.
std::int64_t get_max_segment_age_ms(const TopicConfig& config);

// Returns the command that the primary should propose at now, if any.
std::optional<ExpireCommand> plan_expiry(const PartitionState& state, const TopicConfig& config,
                                         LogTime now);

PreviewRetentionReply preview_retention(const LogState& log, const PreviewRetentionRequest& request,
                                        LogTime now);

}  // namespace vrlog::partition
