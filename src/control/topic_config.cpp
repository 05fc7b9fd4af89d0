#include "control/topic_config.h"

#include "control/mirror_state.h"

namespace vrlog::control {

TopicConfig make_topic_config(const TopicSettings& settings) {
  return {
      .retention_ms = get_enforced_limit(settings, "retention.ms"),
      .retention_bytes = get_enforced_limit(settings, "retention.bytes"),
      .segment_bytes = get_integer_setting(settings, "segment.bytes"),
      .segment_ms = get_integer_setting(settings, "segment.ms"),
      .max_message_bytes = get_integer_setting(settings, "max.message.bytes"),
      .uses_log_append_time = get_setting(settings, "message.timestamp.type") == "LogAppendTime",
      .is_mirror_target = load_mirror_state(settings) == MirrorState::kTarget,
      .has_mirror_change = load_mirror_change(settings).has_value(),
      .deletion = load_deletion(settings),
      .displaced_replicas = load_displaced_replicas(settings),
      .has_shared_name = load_shared_name(settings)};
}

}  // namespace vrlog::control
