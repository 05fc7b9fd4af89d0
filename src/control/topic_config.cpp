#include "control/topic_config.h"
#include <charconv>

#include "control/retention_delay.h"

namespace vrlog::control {

namespace {

std::optional<CompactionPolicy> find_compaction_policy(const TopicDefinition& topic) {
  if (!is_compaction_enforced(topic)) return std::nullopt;
  const TopicSettings& settings = topic.settings;
  CompactionPolicy policy{
      .delete_retention_ms = get_integer_setting(settings, "delete.retention.ms"),
      .min_lag_ms = get_integer_setting(settings, "min.compaction.lag.ms"),
      .max_lag_ms = get_integer_setting(settings, "max.compaction.lag.ms")};
  const std::string_view ratio = get_setting(settings, "min.cleanable.dirty.ratio");
  std::from_chars(ratio.begin(), ratio.end(), policy.min_dirty_ratio);
  return policy;
}

}  // namespace

TopicConfig make_topic_config(const TopicDefinition& topic) {
  const TopicSettings& settings = topic.settings;
  return {
      .retention_ms = get_enforced_limit(topic, "retention.ms"),
      .retention_bytes = get_enforced_limit(topic, "retention.bytes"),
      .segment_bytes = get_integer_setting(settings, "segment.bytes"),
      .segment_ms = get_integer_setting(settings, "segment.ms"),
      .max_message_bytes = get_integer_setting(settings, "max.message.bytes"),
      .uses_log_append_time = get_setting(settings, "message.timestamp.type") == "LogAppendTime",
      .has_delete_policy = has_cleanup_policy(settings, "delete"),
      .has_compact_policy = has_cleanup_policy(settings, "compact"),
      .compaction = find_compaction_policy(topic),
      .max_timestamp_lag_ms = get_integer_setting(settings, "message.timestamp.before.max.ms"),
      .max_timestamp_lead_ms = get_integer_setting(settings, "message.timestamp.after.max.ms"),
      .is_mirror_target = topic.state.mirror_state == MirrorState::kTarget,
      .has_mirror_change = topic.state.mirror_change_version.has_value(),
      .deletion = topic.state.deletion,
      .displaced_replicas = topic.state.displaced_replicas,
      .has_shared_name = topic.state.has_shared_name};
}

}  // namespace vrlog::control
