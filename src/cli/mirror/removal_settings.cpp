#include "cli/mirror/removal_settings.h"

#include "control/retention_delay.h"

namespace vrlog::cli {
namespace {

using control::kCleanupPolicyKey;

// As unsigned, -1 is the highest limit.
std::uint64_t get_limit(const Properties& settings, const std::string& key) {
  return static_cast<std::uint64_t>(key.starts_with("retention.")
                                        ? control::get_requested_limit(settings, key)
                                        : control::get_integer_setting(settings, key));
}

}  // namespace

Properties select_removal_settings(const SourceSettings& settings, bool is_explicit_only) {
  Properties selected;
  for (const char* key : kRemovalKeys) {
    const auto setting = settings.find(key);
    if (setting != settings.end() && (setting->second.is_explicit || !is_explicit_only))
      selected[key] = setting->second.value;
  }
  return selected;
}

bool is_stricter(const Properties& settings, const Properties& reference, const std::string& key) {
  if (key != kCleanupPolicyKey) return get_limit(settings, key) < get_limit(reference, key);
  return control::has_cleanup_policy(settings, "compact") &&
         !control::has_cleanup_policy(reference, "compact");
}

bool can_remove_new_records(const Properties& settings) {
  constexpr std::uint64_t kMaxShortRetentionMs = 1h / 1ms;
  return control::has_cleanup_policy(settings, "compact") ||
         get_limit(settings, "retention.bytes") != UINT64_MAX ||
         get_limit(settings, "retention.ms") <= kMaxShortRetentionMs;
}

std::optional<std::string> reject_stricter_setting(const std::string& key,
                                                   const Properties& current_settings,
                                                   const Properties& overrides,
                                                   Properties& settings) {
  Properties result = settings;
  result.merge(Properties(current_settings));
  if (!is_stricter(result, current_settings, key)) return std::nullopt;
  // The limit has no effect in the topic, and would get one from the new policy.
  const bool is_inactive =
      key.starts_with("retention.") && !control::has_cleanup_policy(current_settings, "delete");
  if (overrides.contains(key)) {
    if (!is_inactive || overrides.contains(kCleanupPolicyKey)) return std::nullopt;
    settings.erase(kCleanupPolicyKey);
    return kCleanupPolicyKey;
  }
  if (is_inactive) {
    settings[key] = "-1";
  } else {
    settings.erase(key);
  }
  return key;
}

}  // namespace vrlog::cli
