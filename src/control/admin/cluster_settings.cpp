#include "control/cluster_settings.h"

#include "base/balance_settings.h"
#include "base/user_names.h"
#include "control/admin/handlers.h"
#include "control/admin/setting_changes.h"
#include "format/features.h"

namespace vrlog::control {

Result<Json> get_cluster_settings(ClusterView& view, const Arguments& /*arguments*/) {
  Json json{{"has_control_quorum", view.has_control_quorum()}};
  for (const EffectiveSetting& setting : list_cluster_settings(view.get_metadata()))
    json["config"][setting.name] = setting.value;
  return json;
}

Result<Json> alter_cluster(ClusterView& view, const Arguments& arguments) {
  TopicDefinition topic = *view.get_metadata().find_topic(kControlTopic);
  const Json* changes = arguments.find_json("config");
  TRY(apply_settings(topic.state.cluster_settings, changes, store_cluster_setting));
  const TopicSettings& settings = topic.state.cluster_settings;
  if (const auto restriction = settings.find(kAnonymousRestrictionSetting);
      restriction != settings.end() && restriction->second == "true" &&
      !can_restrict_anonymous(view.get_metadata())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{}=true needs format version {}, because release 1.5.0 ignores it; run "
                      "`vrlog upgrade finalize` first",
                      kAnonymousRestrictionSetting,
                      get_first_version(Feature::kAnonymousRestriction));
  }
  for (const auto& [name, value] : settings) {
    if (is_auto_balance_setting(name) && !view.can_use_feature(Feature::kAutoBalance)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} needs format version {}; run `vrlog upgrade finalize` first", name,
                        get_first_version(Feature::kAutoBalance));
    }
  }
  MetadataDelta delta{.topics = {topic}};
  if (RebalanceState state = view.get_metadata().rebalance;
      changes != nullptr && changes->contains(kAutoBalanceSetting) &&
      std::exchange(state.is_auto_balance_paused, false))
    delta.rebalance = state;
  if (!TRY(arguments.get_value("dry_run", false))) view.change_metadata(std::move(delta));
  return get_cluster_settings(view, arguments);
}

}  // namespace vrlog::control
