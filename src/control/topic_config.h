#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"

namespace vrlog::control {

inline constexpr std::string_view kControlTopicName = "__control";
inline constexpr std::string_view kConsumerGroupTopicName = "__consumer_offsets";

// The Kafka configuration keys that were set explicitly, with normalized values.
using TopicSettings = std::map<std::string, std::string>;

// The effective configuration of a topic. A retention limit of -1 means no limit.
struct TopicConfig {
  std::int64_t retention_ms = -1;
  std::int64_t retention_bytes = -1;
  std::int64_t segment_bytes = 0;
  std::int64_t segment_ms = 0;
  std::int64_t max_message_bytes = 0;
  bool uses_log_append_time = false;

  bool operator==(const TopicConfig&) const = default;
};

struct EffectiveSetting {
  std::string name;
  std::string value;
  bool is_default = true;
};

// Returns value in Kafka's form ("30d" becomes "2592000000"), or kInvalidArgument.
Result<std::string> normalize_setting(const std::string& name, const std::string& value);

// Returns every supported key, ordered by name.
std::vector<EffectiveSetting> list_effective_settings(const TopicSettings& settings);

TopicConfig make_topic_config(const TopicSettings& settings);

// Accepts the names that Kafka accepts, except those of internal topics.
Result<> validate_topic_name(const std::string& name);

}  // namespace vrlog::control
