#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/features.h"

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

inline constexpr const char* kCleanupPolicyKey = "cleanup.policy";
inline constexpr const char* kMinInSyncKey = "min.insync.replicas";

// A higher max.message.bytes needs Feature::kLargeEntries.
inline constexpr std::int64_t kLargeBatchThreshold = 8 << 20;

// No value restores the default.
Result<> store_topic_setting(const std::string& name, const std::optional<std::string>& value,
                             TopicSettings& settings);

// Returns value in Kafka's form ("30d" becomes "2592000000"), or kInvalidArgument.
Result<std::string> normalize_setting(const std::string& name, const std::string& value);

// Returns whether vrlog satisfies every accepted value of the key without reading it.
bool is_inert_setting(std::string_view name);

// Returns every key that is not inert, and then the inert ones that settings has. The default of
// kMinInSyncKey is the majority of replica_count.
std::vector<EffectiveSetting> list_effective_settings(const TopicSettings& settings,
                                                      std::uint32_t replica_count = 1);

// Each returns the value of a supported key, or its default.
std::string_view get_setting(const TopicSettings& settings, std::string_view name);
std::int64_t get_integer_setting(const TopicSettings& settings, std::string_view name);

// policy is "compact" or "delete".
bool has_cleanup_policy(const TopicSettings& settings, std::string_view policy);

// Returns a key whose value needs Feature::kCompaction.
std::optional<std::string> find_compaction_setting(const TopicSettings& settings);

// Accepts the names that Kafka accepts, except those of internal topics.
Result<> validate_topic_name(const std::string& name);

}  // namespace vrlog::control
