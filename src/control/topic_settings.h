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

struct EffectiveSetting {
  std::string name;
  std::string value;
  bool is_default = true;
};

Result<> validate_setting_name(const std::string& name);

// Returns value in Kafka's form ("30d" becomes "2592000000"), or kInvalidArgument.
Result<std::string> normalize_setting(const std::string& name, const std::string& value);

// Returns every supported key, ordered by name.
std::vector<EffectiveSetting> list_effective_settings(const TopicSettings& settings);

// Each returns the value of a supported key, or its default.
std::string_view get_setting(const TopicSettings& settings, std::string_view name);
std::int64_t get_integer_setting(const TopicSettings& settings, std::string_view name);

// Accepts the names that Kafka accepts, except those of internal topics.
Result<> validate_topic_name(const std::string& name);

}  // namespace vrlog::control
