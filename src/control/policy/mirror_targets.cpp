#include "control/policy/mirror_targets.h"

#include "format/features.h"

namespace vrlog::control {
namespace {

// A node that seems down may only be cut off from the control group, and lead a partition.
bool may_accept_producers(const ClusterView& view, const TopicDefinition& topic, NodeId node) {
  return topic.state.mirror_state == MirrorState::kTarget &&
         std::ranges::any_of(
             view.get_metadata().find_topic(topic.id)->partitions,
             [&](const auto& assignment) { return assignment->includes_node(node); });
}

std::string find_unconfirmed_node(const ClusterView& view, const TopicDefinition& topic) {
  const MetadataVersion version = topic.state.mirror_change_version.value_or(MetadataVersion{});
  for (const auto& node : view.list_nodes()) {
    if (view.get_observation(node->id).confirmed_version < version &&
        (!view.is_down(node->id) || may_accept_producers(view, topic, node->id)))
      return fmt::format("node {} has not confirmed the change", node->id);
  }
  return {};
}

}  // namespace

Result<> check_mirror_format(const ClusterView& view, const TopicDefinition& topic) {
  if (view.can_use_feature(Feature::kMirrorTargets) &&
      has_feature(topic.format_version, Feature::kMirrorTargets))
    return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "a mirror target needs format version {}; run `vrlog upgrade finalize`",
                    get_first_version(Feature::kMirrorTargets));
}

Result<std::string> change_mirror_state(ClusterView& view, TopicDefinition topic,
                                        MirrorState state) {
  if (topic.is_internal() || topic.state.deletion) {
    return make_error(ErrorCode::kInvalidArgument, "topic {:?} is internal or deleted", topic.name);
  }
  const MirrorState old_state = topic.state.mirror_state;
  if (state == MirrorState::kPromoted && old_state == MirrorState::kNone) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "topic {:?} of this cluster is not a mirror target", topic.name);
  }
  if (state != old_state) {
    if (state == MirrorState::kTarget) TRY(check_mirror_format(view, topic));
    topic.state.set_mirror_state(state);
    topic.state.mirror_change_version = view.get_metadata().version + 1;
    view.change_metadata({.topics = {topic}});
  }
  std::string blocker = find_unconfirmed_node(view, topic);
  // The last mirror of a planned failover follows, and copies only a limit whose delay has ended.
  if (blocker.empty() && state == MirrorState::kTarget && topic.state.has_delayed_retention()) {
    return std::string(
        "producers are refused, but a mirror does not copy the topic's shorter retention before "
        "its "
        "record_deletion_delay has ended");
  }
  return blocker;
}

void finish_mirror_changes(ClusterView& view) {
  MetadataDelta delta;
  for (const auto& [id, topic] : view.get_metadata().topics) {
    if (topic->config.has_mirror_change && find_unconfirmed_node(view, *topic).empty())
      delta.topics.emplace_back(*topic).state.mirror_change_version.reset();
  }
  if (!delta.topics.empty()) view.change_metadata(std::move(delta));
}

}  // namespace vrlog::control
