#include "control/topic_config.h"

#include "control/retention_delay.h"

namespace vrlog::control {

TopicConfig make_topic_config(const TopicDefinition& topic) {
  const TopicSettings& settings = topic.settings;
  return {
      .retention_ms = get_enforced_limit(topic, "retention.ms"),
      .retention_bytes = get_enforced_limit(topic, "retention.bytes"),
      .segment_bytes = get_integer_setting(settings, "segment.bytes"),
      .segment_ms = get_integer_setting(settings, "segment.ms"),
      .max_message_bytes = get_integer_setting(settings, "max.message.bytes"),
      .uses_log_append_time = get_setting(settings, "message.timestamp.type") == "LogAppendTime",
      .is_mirror_target = topic.state.mirror_state == MirrorState::kTarget,
      .has_mirror_change = topic.state.mirror_change_version.has_value(),
      .deletion = topic.state.deletion,
      .displaced_replicas = topic.state.displaced_replicas,
      .has_shared_name = topic.state.has_shared_name};
}

}  // namespace vrlog::control
