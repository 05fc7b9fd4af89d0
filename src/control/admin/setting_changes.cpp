#include "control/admin/setting_changes.h"

#include "control/topic_state.h"

namespace vrlog::control {

Result<> apply_settings(TopicSettings& settings, const Json* changes) {
  if (changes == nullptr) return {};
  if (!changes->is_object())
    return make_error(ErrorCode::kInvalidArgument, "argument config must be an object");
  for (const auto& change : changes->items()) {
    const Json& value = change.value();
    if (value.is_null()) {
      TRY(validate_setting_name(change.key()));
      settings.erase(change.key());
    } else {
      const std::string text = value.is_string() ? value.get<std::string>() : serialize_json(value);
      settings[change.key()] = TRY(normalize_setting(change.key(), text));
    }
  }
  return {};
}

bool has_retention_key(const Json* changes) {
  return changes != nullptr && std::ranges::any_of(kRetentionKeys, [&](const char* name) {
           return changes->contains(name);
         });
}

}  // namespace vrlog::control
