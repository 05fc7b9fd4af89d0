#include "control/topic_settings.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <span>

#include "base/topic_name.h"
#include "control/text.h"

namespace vrlog::control {
namespace {

struct Unit {
  std::string_view suffix;
  std::int64_t factor;
};

constexpr auto kPlainUnits = std::to_array<Unit>({{"", 1}});
constexpr auto kTimeUnits = std::to_array<Unit>(
    {{"", 1}, {"ms", 1}, {"s", 1'000}, {"m", 60'000}, {"h", 3'600'000}, {"d", 86'400'000}});
constexpr auto kSizeUnits = std::to_array<Unit>({{"", 1},
                                                 {"B", 1},
                                                 {"KiB", 1LL << 10},
                                                 {"MiB", 1LL << 20},
                                                 {"GiB", 1LL << 30},
                                                 {"TiB", 1LL << 40}});

// A key with units takes an integer in [min, max]. Any other takes one of its two values.
struct SettingRule {
  std::string_view name;
  std::string_view default_value;
  std::span<const Unit> units;
  std::int64_t min = 0;
  std::int64_t max = INT64_MAX;
  std::string_view alternative_value;
};

constexpr auto kRules = std::to_array<SettingRule>({
    {.name = "cleanup.policy", .default_value = "delete"},
    {.name = "compression.type", .default_value = "producer"},
    {"max.message.bytes", "1048588", kSizeUnits, 128, 8 << 20},
    {.name = "message.timestamp.type",
     .default_value = "CreateTime",
     .alternative_value = "LogAppendTime"},
    // Accepted because many tools set it. Every append waits for a majority whatever its value.
    {"min.insync.replicas", "1", kPlainUnits, 1, 3},
    {"retention.bytes", "-1", kSizeUnits, -1},
    {"retention.ms", "2592000000", kTimeUnits, -1},
    {"segment.bytes", "268435456", kSizeUnits, 1024, 1 << 30},
    {"segment.ms", "604800000", kTimeUnits, 1},
});

Result<std::int64_t> parse_integer(const SettingRule& rule, std::string_view text) {
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  const auto unit = std::ranges::find(rule.units, std::string_view(end, text.end()), &Unit::suffix);
  if (error != std::errc{} || unit == rule.units.end() ||
      __builtin_mul_overflow(value, unit->factor, &value) || value < rule.min || value > rule.max) {
    std::string suffixes;
    for (const Unit& known : rule.units.subspan(1)) suffixes += fmt::format(" {}", known.suffix);
    return make_error(ErrorCode::kInvalidArgument, "{}={:?} is not an integer in [{}, {}]{}{}",
                      rule.name, text, rule.min, rule.max,
                      suffixes.empty() ? "" : "; units:", suffixes);
  }
  return value;
}

const SettingRule* find_rule(std::string_view name) {
  const auto* const rule = std::ranges::find(kRules, name, &SettingRule::name);
  return rule == kRules.end() ? nullptr : rule;
}

std::string_view get_value(const TopicSettings& settings, const SettingRule& rule) {
  const auto found = settings.find(std::string(rule.name));
  return found == settings.end() ? rule.default_value : found->second;
}

}  // namespace

Result<> validate_setting_name(const std::string& name) {
  if (find_rule(name) != nullptr) return {};
  std::array<std::string_view, kRules.size()> names;
  std::ranges::transform(kRules, names.begin(), &SettingRule::name);
  return make_error(ErrorCode::kInvalidArgument,
                    "configuration key {:?} is not supported; supported keys: {}", name,
                    join_values(names, ", "));
}

Result<std::string> normalize_setting(const std::string& name, const std::string& value) {
  TRY(validate_setting_name(name));
  const SettingRule* rule = find_rule(name);
  if (!rule->units.empty()) return std::to_string(TRY(parse_integer(*rule, value)));
  if (value == rule->default_value || (!value.empty() && value == rule->alternative_value))
    return value;
  return make_error(ErrorCode::kInvalidArgument, "{}={:?} is not supported; use {}{}{}", name,
                    value, rule->default_value, rule->alternative_value.empty() ? "" : " or ",
                    rule->alternative_value);
}

std::vector<EffectiveSetting> list_effective_settings(const TopicSettings& settings) {
  std::vector<EffectiveSetting> effective;
  for (const SettingRule& rule : kRules) {
    const std::string name(rule.name);
    effective.push_back({name, std::string(get_value(settings, rule)), !settings.contains(name)});
  }
  return effective;
}

std::string_view get_setting(const TopicSettings& settings, std::string_view name) {
  return get_value(settings, *find_rule(name));
}

std::int64_t get_integer_setting(const TopicSettings& settings, std::string_view name) {
  // Stored values are normalized. They are not checked against this build's limits again.
  const std::string_view text = get_setting(settings, name);
  std::int64_t value = -1;
  std::from_chars(text.begin(), text.end(), value);
  return value;
}

Result<> validate_topic_name(const std::string& name) {
  if (!is_valid_topic_name(name)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "topic name {:?} is invalid: use 1 to {} ASCII letters, digits, '.', '_' or '-'",
        name.substr(0, kMaxTopicNameLength + 1), kMaxTopicNameLength);
  }
  if (name == kControlTopicName || name == kConsumerGroupTopicName) {
    return make_error(ErrorCode::kInvalidArgument, "topic name {:?} is reserved", name);
  }
  return {};
}

}  // namespace vrlog::control
