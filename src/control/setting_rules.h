#pragma once

#include <array>
#include <span>

#include "control/topic_settings.h"

// Validation and defaults for topic settings and cluster settings.
namespace vrlog::control {

struct SettingUnit {
  std::string_view suffix;
  std::int64_t factor;
};

inline constexpr auto kPlainUnits = std::to_array<SettingUnit>({{"", 1}});
inline constexpr auto kTimeUnits = std::to_array<SettingUnit>(
    {{"", 1}, {"ms", 1}, {"s", 1'000}, {"m", 60'000}, {"h", 3'600'000}, {"d", 86'400'000}});
inline constexpr auto kSizeUnits = std::to_array<SettingUnit>({{"", 1},
                                                               {"B", 1},
                                                               {"KiB", 1LL << 10},
                                                               {"MiB", 1LL << 20},
                                                               {"GiB", 1LL << 30},
                                                               {"TiB", 1LL << 40}});

// A key with units takes an integer in [min, max], and a ratio takes a number in [0, 1]. Any other
// takes its default or one of the space-separated alternatives.
struct SettingRule {
  std::string_view name;
  std::string_view default_value;
  std::span<const SettingUnit> units;
  std::int64_t min = 0;
  std::int64_t max = INT64_MAX;
  std::string_view alternatives;
  bool is_ratio = false;

  Result<std::string> normalize_value(const std::string& value) const;
  // No value removes key.
  Result<> store_value(const std::string& key, const std::optional<std::string>& value,
                       TopicSettings& settings) const;
};

// Returns kInvalidArgument, with the names of rules, if none of them has name.
Result<const SettingRule*> get_rule(std::span<const SettingRule> rules, std::string_view name);

}  // namespace vrlog::control
