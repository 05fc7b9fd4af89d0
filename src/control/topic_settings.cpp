#include "control/topic_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <algorithm>
#include <array>
#include <charconv>
#include <set>
#include <span>

#include "base/topic_name.h"
#include "control/setting_rules.h"

namespace vrlog::control {
namespace {

constexpr std::string_view kMaxInteger = "9223372036854775807";

constexpr auto kRules = std::to_array<SettingRule>({
    {.name = kCleanupPolicyKey,
     .default_value = "delete",
     .alternatives = "compact compact,delete"},
    {.name = "compression.type",
     .default_value = "producer",
     .alternatives = "uncompressed gzip snappy lz4 zstd"},
    {"delete.retention.ms", "86400000", kTimeUnits},
    {"max.compaction.lag.ms", kMaxInteger, kTimeUnits, 1},
    {"max.message.bytes", "1048588", kSizeUnits, 128, 11 << 20},
    {"message.timestamp.after.max.ms", kMaxInteger, kTimeUnits},
    {"message.timestamp.before.max.ms", kMaxInteger, kTimeUnits},
    {.name = "message.timestamp.type",
     .default_value = "CreateTime",
     .alternatives = "LogAppendTime"},
    {.name = "min.cleanable.dirty.ratio", .default_value = "0.4", .is_ratio = true},
    {"min.compaction.lag.ms", "0", kTimeUnits},
    // Accepted because many tools set it. Every append waits for a majority whatever its value.
    {kMinInSyncKey, "1", kPlainUnits, 1, 3},
    {"retention.bytes", "-1", kSizeUnits, -1},
    {"retention.ms", "2592000000", kTimeUnits, -1},
    {"segment.bytes", "268435456", kSizeUnits, 1024, 1 << 30},
    {"segment.ms", "604800000", kTimeUnits, 1},
});

// These are stored and reported, and nothing reads them.
constexpr auto kInertRules = std::to_array<SettingRule>({
    // Every append is flushed before it is acknowledged.
    {"flush.messages", kMaxInteger, kPlainUnits, 1},
    {"flush.ms", kMaxInteger, kTimeUnits},
    // Only the value that turns the feature off.
    {"follower.replication.throttled.replicas", ""},
    {"leader.replication.throttled.replicas", ""},
    {"message.downconversion.enable", "false"},
    {"message.timestamp.difference.max.ms", kMaxInteger},
    {"remote.storage.enable", "false"},
    {"unclean.leader.election.enable", "false"},
    // Only Kafka's default.
    {"compression.gzip.level", "-1"},
    {"compression.lz4.level", "9"},
    {"compression.zstd.level", "3"},
    // Kafka too ignores them without tiered storage.
    {"local.retention.bytes", "-2", kSizeUnits, -2},
    {"local.retention.ms", "-2", kTimeUnits, -2},
    // They tune Kafka's files, and change no response.
    {"file.delete.delay.ms", "60000", kTimeUnits},
    {"index.interval.bytes", "4096", kSizeUnits, 0, INT32_MAX},
    {.name = "preallocate", .default_value = "false", .alternatives = "true"},
    {"segment.index.bytes", "10485760", kSizeUnits, 4, INT32_MAX},
    {"segment.jitter.ms", "0", kTimeUnits},
});

Result<const SettingRule*> get_topic_rule(std::string_view name) {
  return is_inert_setting(name) ? get_rule(kInertRules, name) : get_rule(kRules, name);
}

// Kafka takes the elements of a list in any order, and with spaces around them.
std::string sort_list(std::string_view name, const std::string& value) {
  if (name != kCleanupPolicyKey) return value;
  std::set<std::string> elements;
  for (const absl::string_view element : absl::StrSplit(value, ','))
    elements.emplace(absl::StripAsciiWhitespace(element));
  return absl::StrJoin(elements, ",");
}

std::string_view get_value(const TopicSettings& settings, const SettingRule& rule) {
  const auto found = settings.find(std::string(rule.name));
  return found == settings.end() ? rule.default_value : found->second;
}

}  // namespace

bool is_inert_setting(std::string_view name) {
  return std::ranges::count(kInertRules, name, &SettingRule::name) > 0;
}

Result<> store_topic_setting(const std::string& name, const std::optional<std::string>& value,
                             TopicSettings& settings) {
  const SettingRule* rule = TRY(get_topic_rule(name));
  return rule->store_value(name, value ? std::optional(sort_list(name, *value)) : value, settings);
}

Result<std::string> normalize_setting(const std::string& name, const std::string& value) {
  return TRY(get_topic_rule(name))->normalize_value(sort_list(name, value));
}

std::vector<EffectiveSetting> list_effective_settings(const TopicSettings& settings,
                                                      std::uint32_t replica_count) {
  std::vector<EffectiveSetting> effective;
  for (const SettingRule& rule : kRules) {
    const std::string name(rule.name);
    effective.push_back({name, std::string(get_value(settings, rule)), !settings.contains(name)});
    // Kafka's tools allow a restart that leaves this many replicas in sync.
    if (name == kMinInSyncKey && effective.back().is_default)
      effective.back().value = std::to_string((replica_count / 2) + 1);
  }
  for (const auto& [name, value] : settings) {
    if (is_inert_setting(name)) effective.push_back({name, value, false});
  }
  return effective;
}

std::string_view get_setting(const TopicSettings& settings, std::string_view name) {
  return get_value(settings, **get_topic_rule(name));
}

std::int64_t get_integer_setting(const TopicSettings& settings, std::string_view name) {
  // Stored values are normalized. They are not checked against this build's limits again.
  const std::string_view text = get_setting(settings, name);
  std::int64_t value = -1;
  std::from_chars(text.begin(), text.end(), value);
  return value;
}

bool has_cleanup_policy(const TopicSettings& settings, std::string_view policy) {
  return get_setting(settings, kCleanupPolicyKey).find(policy) != std::string_view::npos;
}

std::optional<std::string> find_compaction_setting(const TopicSettings& settings) {
  if (has_cleanup_policy(settings, "compact")) return kCleanupPolicyKey;
  for (const char* name : {"message.timestamp.after.max.ms", "message.timestamp.before.max.ms"}) {
    if (get_setting(settings, name) != kMaxInteger) return name;
  }
  return std::nullopt;
}

Result<> validate_topic_name(const std::string& name) {
  if (!is_valid_topic_name(name)) {
    return make_error(
        ErrorCode::kInvalidArgument, ErrorCause::kTopicName,
        "topic name {:?} is invalid: use 1 to {} ASCII letters, digits, '.', '_' or '-'",
        name.substr(0, kMaxTopicNameLength + 1), kMaxTopicNameLength);
  }
  if (name == kControlTopicName || name == kConsumerGroupTopicName) {
    return make_error(ErrorCode::kInvalidArgument, ErrorCause::kTopicName,
                      "topic name {:?} is reserved", name);
  }
  return {};
}

}  // namespace vrlog::control
