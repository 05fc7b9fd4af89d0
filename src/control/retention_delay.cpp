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

std::int64_t get_enforced_limit(const TopicDefinition& topic, std::string_view name) {
  const std::int64_t limit = get_integer_setting(topic.settings, name);
  const std::int64_t previous = get_previous_limit(topic.state, name).value_or(limit);
  return is_shorter(limit, previous) ? previous : limit;
}

void delay_retention(const TopicDefinition& old_topic, TopicDefinition& topic) {
  topic.state.end_retention_delay();
  extend_retention_delay(old_topic, topic);
}

void extend_retention_delay(const TopicDefinition& old_topic, TopicDefinition& topic) {
  for (const char* name : kRetentionKeys) {
    const std::int64_t previous = get_enforced_limit(old_topic, name);
    if (is_shorter(get_enforced_limit(topic, name), previous))
      get_previous_limit(topic.state, name) = previous;
  }
}

}  // namespace vrlog::control
