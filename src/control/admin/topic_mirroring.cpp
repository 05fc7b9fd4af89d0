#include "control/admin/handlers.h"
#include "control/policy/mirror_targets.h"

namespace vrlog::control {
namespace {

Result<Json> set_mirror_state(ClusterView& view, const Arguments& arguments, MirrorState state) {
  const auto topic = TRY(get_topic(view, TRY(arguments.get_value<std::string>("name"))));
  if (topic->state.mirror_state != state)
    TRY(check_may_start(arguments, state == MirrorState::kTarget ? "demotion" : "promotion"));
  Json json = make_progress_json(TRY(change_mirror_state(view, *topic, state)));
  json["has_started"] = true;
  return json;
}

}  // namespace

Result<Json> promote_topic(ClusterView& view, const Arguments& arguments) {
  return set_mirror_state(view, arguments, MirrorState::kPromoted);
}

Result<Json> demote_topic(ClusterView& view, const Arguments& arguments) {
  return set_mirror_state(view, arguments, MirrorState::kTarget);
}

}  // namespace vrlog::control
