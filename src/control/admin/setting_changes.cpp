#include "control/admin/setting_changes.h"

#include "control/topic_state.h"

namespace vrlog::control {

Result<> apply_settings(TopicSettings& settings, const Json* changes,
                        decltype(store_topic_setting)* store_setting) {
  if (changes == nullptr) return {};
  if (!changes->is_object())
    return make_error(ErrorCode::kInvalidArgument, "argument config must be an object");
  for (const auto& change : changes->items()) {
    const Json& value = change.value();
    std::optional<std::string> text;
    if (!value.is_null())
      text = value.is_string() ? value.get<std::string>() : serialize_json(value);
    TRY(store_setting(change.key(), text, settings));
  }
  return {};
}

bool has_retention_key(const Json* changes) {
  if (changes != nullptr && changes->contains(kCleanupPolicyKey)) return true;
  return changes != nullptr && std::ranges::any_of(kRetentionKeys, [&](const char* name) {
           return changes->contains(name);
         });
}

}  // namespace vrlog::control
