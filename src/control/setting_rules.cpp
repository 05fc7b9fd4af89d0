#include "control/setting_rules.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>

#include "control/text.h"

namespace vrlog::control {
namespace {

Result<std::int64_t> parse_integer(const SettingRule& rule, std::string_view text) {
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  const auto unit =
      std::ranges::find(rule.units, std::string_view(end, text.end()), &SettingUnit::suffix);
  if (error != std::errc{} || unit == rule.units.end() ||
      __builtin_mul_overflow(value, unit->factor, &value) || value < rule.min || value > rule.max) {
    std::string suffixes;
    for (const SettingUnit& known : rule.units.subspan(1))
      suffixes += fmt::format(" {}", known.suffix);
    return make_error(ErrorCode::kInvalidArgument, "{}={:?} is not an integer in [{}, {}]{}{}",
                      rule.name, text, rule.min, rule.max,
                      suffixes.empty() ? "" : "; units:", suffixes);
  }
  return value;
}

}  // namespace

Result<std::string> SettingRule::normalize_value(const std::string& value) const {
  if (!units.empty()) return std::to_string(TRY(parse_integer(*this, value)));
  if (is_ratio) {
    double ratio = -1;
    const char* end = value.data() + value.size();
    if (std::from_chars(value.data(), end, ratio).ptr == end && ratio >= 0 && ratio <= 1)
      return fmt::to_string(ratio);
    return make_error(ErrorCode::kInvalidArgument, "{}={:?} is not a number in [0, 1]", name,
                      value);
  }
  std::vector<std::string> values =
      absl::StrSplit(std::string(alternatives), ' ', absl::SkipEmpty());
  values.emplace(values.begin(), default_value);
  // Kafka ignores the case of a boolean, and Python's clients send "False".
  std::string normalized_value = default_value == "false" ? absl::AsciiStrToLower(value) : value;
  if (std::ranges::count(values, normalized_value) > 0) return normalized_value;
  return make_error(ErrorCode::kInvalidArgument, "{}={:?} is not supported; use {}", name, value,
                    default_value.empty() ? "an empty value" : join_values(values, " or "));
}

Result<> SettingRule::store_value(const std::string& key, const std::optional<std::string>& value,
                                  TopicSettings& settings) const {
  if (value) {
    settings[key] = TRY(normalize_value(*value));
  } else {
    settings.erase(key);
  }
  return {};
}

Result<const SettingRule*> get_rule(std::span<const SettingRule> rules, std::string_view name) {
  const auto rule = std::ranges::find(rules, name, &SettingRule::name);
  if (rule != rules.end()) return &*rule;
  std::vector<std::string_view> names(rules.size());
  std::ranges::transform(rules, names.begin(), &SettingRule::name);
  return make_error(ErrorCode::kInvalidArgument,
                    "configuration key {:?} is not supported; supported keys: {}", name,
                    join_values(names, ", "));
}

}  // namespace vrlog::control
