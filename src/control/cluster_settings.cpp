#include "control/cluster_settings.h"

#include "base/balance_settings.h"
#include "base/user_names.h"
#include "control/partition_limits.h"
#include "control/policy/layout.h"
#include "control/setting_rules.h"
#include "format/features.h"

namespace vrlog::control {
namespace {

// Turn it on for applications that expect Kafka's default and create no topic themselves. It is off
// because a misspelled name then creates a topic. See journal/design/kafka-admin-requests.md.
constexpr SettingRule kAutomaticCreation{
    .name = "auto.create.topics.enable", .default_value = "false", .alternatives = "true"};
constexpr SettingRule kPartitionCount{"num.partitions", "1", kPlainUnits, 1,
                                      kLegacyPartitionLimits.max_topic_count};
// Closes the resources that a grant names to clients without SASL. A new cluster sets it. It is off
// in others, so that no roll locks out their clients; turn it on once those have users. See
// journal/bugs/bug-3940-rollback-opens-resources.md.
constexpr SettingRule kAnonymousRestriction{
    .name = kAnonymousRestrictionSetting, .default_value = "false", .alternatives = "true"};
// Evens disks and traffic without an operator. A new cluster sets it. It is off in others; turn it
// on once their explicit assignments are pinned. See journal/design/automatic-balancing.md.
constexpr SettingRule kAutoBalance{
    .name = kAutoBalanceSetting, .default_value = "false", .alternatives = "true"};
constexpr SettingRule kAutoBalanceDelay{"auto.balance.delay.ms", "300000", kTimeUnits, 1000,
                                        30 * 24h / 1ms};
constexpr SettingRule kAutoBalanceRate{"auto.balance.bytes.per.second", "33554432", kSizeUnits,
                                       32 << 10};
constexpr std::array kRules{kAnonymousRestriction, kAutoBalanceRate,   kAutoBalanceDelay,
                            kAutoBalance,          kAutomaticCreation, kPartitionCount};

EffectiveSetting get_effective_setting(const ClusterMetadata& metadata, const SettingRule& rule) {
  const Topic* topic = metadata.find_topic(kControlTopic);
  const std::string key(rule.name);
  const bool is_default = topic == nullptr || !topic->state.cluster_settings.contains(key);
  return {key, is_default ? std::string(rule.default_value) : topic->state.cluster_settings.at(key),
          is_default};
}

}  // namespace

std::vector<EffectiveSetting> list_cluster_settings(const ClusterMetadata& metadata) {
  std::vector<EffectiveSetting> settings;
  settings.reserve(kRules.size());
  for (const SettingRule& rule : kRules) settings.push_back(get_effective_setting(metadata, rule));
  return settings;
}

Result<> store_cluster_setting(const std::string& name, const std::optional<std::string>& value,
                               TopicSettings& settings) {
  return TRY(get_rule(kRules, name))->store_value(name, value, settings);
}

bool can_restrict_anonymous(const ClusterMetadata& metadata) {
  return has_feature(
      std::min(metadata.formats.level, metadata.find_topic(kControlTopic)->format_version),
      Feature::kAnonymousRestriction);
}

bool is_anonymous_restricted(const ClusterMetadata& metadata) {
  return get_effective_setting(metadata, kAnonymousRestriction).value == "true";
}

bool is_topic_creation_automatic(const ClusterMetadata& metadata) {
  return get_effective_setting(metadata, kAutomaticCreation).value == "true";
}

bool is_auto_balance_enabled(const ClusterMetadata& metadata) {
  return get_effective_setting(metadata, kAutoBalance).value == "true";
}

Duration get_auto_balance_delay(const ClusterMetadata& metadata) {
  return std::stoll(get_effective_setting(metadata, kAutoBalanceDelay).value) * 1ms;
}

std::uint64_t get_auto_balance_rate(const ClusterMetadata& metadata) {
  return std::stoull(get_effective_setting(metadata, kAutoBalanceRate).value);
}

std::string describe_auto_balance_command() {
  return fmt::format("`vrlog cluster alter --config {}=true`", kAutoBalanceSetting);
}

std::uint32_t get_default_partition_count(const ClusterMetadata& metadata) {
  return std::stoul(get_effective_setting(metadata, kPartitionCount).value);
}

std::uint32_t get_default_replica_count(const ClusterMetadata& metadata) {
  return list_active_nodes(metadata).size() >= 3 ? 3 : 1;
}

}  // namespace vrlog::control
