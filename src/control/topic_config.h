#pragma once

#include "base/compaction_policy.h"
#include "control/topic_state.h"

namespace vrlog::control {

// What a topic's definition makes nodes do now. A retention limit of -1 means no limit.
struct TopicConfig {
  // While a shorter retention is delayed, these are the previous limits.
  std::int64_t retention_ms = -1;
  std::int64_t retention_bytes = -1;
  std::int64_t segment_bytes = 0;
  std::int64_t segment_ms = 0;
  std::int64_t max_message_bytes = 0;
  bool uses_log_append_time = false;
  // cleanup.policy contains each of them.
  bool has_delete_policy = true;
  bool has_compact_policy = false;
  // Absent without has_compact_policy, and while the change to it is delayed.
  std::optional<CompactionPolicy> compaction;
  // How far a record's timestamp may lie before and after the clock of the node that receives it.
  std::int64_t max_timestamp_lag_ms = INT64_MAX;
  std::int64_t max_timestamp_lead_ms = INT64_MAX;
  // The rest follows from TopicState.
  bool is_mirror_target = false;
  bool has_mirror_change = false;
  std::optional<TopicDeletion> deletion;
  std::set<Incarnation> displaced_replicas;
  bool has_shared_name = false;

  bool operator==(const TopicConfig&) const = default;
};

struct TopicDefinition;

TopicConfig make_topic_config(const TopicDefinition& topic);

}  // namespace vrlog::control
