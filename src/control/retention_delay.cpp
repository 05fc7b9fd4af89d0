#include "control/retention_delay.h"

namespace vrlog::control {
namespace {

// A negative limit means no limit.
bool is_shorter(std::int64_t limit, std::int64_t other_limit) {
  return limit >= 0 && (other_limit < 0 || limit < other_limit);
}

// The result is const if state is.
auto& get_previous_limit(auto& state, std::string_view name) {
  return name == "retention.ms" ? state.previous_retention_ms : state.previous_retention_bytes;
}

}  // namespace

std::int64_t get_requested_limit(const TopicSettings& settings, std::string_view name) {
  return has_cleanup_policy(settings, "delete") ? get_integer_setting(settings, name) : -1;
}

std::int64_t get_enforced_limit(const TopicDefinition& topic, std::string_view name) {
  const std::int64_t limit = get_requested_limit(topic.settings, name);
  const std::int64_t previous = get_previous_limit(topic.state, name).value_or(limit);
  return is_shorter(limit, previous) ? previous : limit;
}

bool is_compaction_enforced(const TopicDefinition& topic) {
  return has_cleanup_policy(topic.settings, "compact") && !topic.state.is_compaction_delayed;
}

TopicSettings list_enforced_settings(const TopicDefinition& topic) {
  TopicSettings settings;
  for (const char* name : kRetentionKeys)
    settings[name] = std::to_string(get_enforced_limit(topic, name));
  if (topic.state.is_compaction_delayed) settings[kCleanupPolicyKey] = "delete";
  return settings;
}

void delay_retention(const TopicDefinition& old_topic, TopicDefinition& topic) {
  topic.state.end_retention_delay();
  extend_retention_delay(old_topic, topic);
}

void extend_retention_delay(const TopicDefinition& old_topic, TopicDefinition& topic) {
  if (is_compaction_enforced(topic) && !is_compaction_enforced(old_topic))
    topic.state.is_compaction_delayed = true;
  for (const char* name : kRetentionKeys) {
    const std::int64_t previous = get_enforced_limit(old_topic, name);
    if (is_shorter(get_enforced_limit(topic, name), previous))
      get_previous_limit(topic.state, name) = previous;
  }
}

}  // namespace vrlog::control
