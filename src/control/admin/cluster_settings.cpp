#include "control/cluster_settings.h"

#include "control/admin/handlers.h"
#include "control/admin/setting_changes.h"

namespace vrlog::control {

Result<Json> get_cluster_settings(ClusterView& view, const Arguments& /*arguments*/) {
  Json json{{"has_control_quorum", view.has_control_quorum()}};
  for (const EffectiveSetting& setting : list_cluster_settings(view.get_metadata()))
    json["config"][setting.name] = setting.value;
  return json;
}

Result<Json> alter_cluster(ClusterView& view, const Arguments& arguments) {
  TopicDefinition topic = *view.get_metadata().find_topic(kControlTopic);
  TRY(apply_settings(topic.state.cluster_settings, arguments.find_json("config"),
                     store_cluster_setting));
  if (!TRY(arguments.get_value("dry_run", false))) view.change_metadata({.topics = {topic}});
  return get_cluster_settings(view, arguments);
}

}  // namespace vrlog::control
