#include "control/admin/handlers.h"
#include "control/metadata_format.h"
#include "control/policy/topic_fencing.h"
#include "control/policy/topic_lifecycle.h"
#include "control/text.h"

namespace vrlog::control {
namespace {

// Returns the topic of that name, or else the deleted one with topic_id, or else all deleted topics
// that had the name.
Result<std::vector<std::shared_ptr<const Topic>>> select_topics(const ClusterView& view,
                                                                const std::string& name,
                                                                std::optional<TopicId> topic_id,
                                                                bool includes_deleted) {
  const Result<std::shared_ptr<const Topic>> topic = get_topic(view, name);
  std::vector topics = list_deleted_topics(view.get_metadata(), name);
  if (topic && !(*topic)->config.deletion) {
    if (!includes_deleted || topics.empty()) return std::vector{*topic};
    return make_error(
        ErrorCode::kInvalidArgument,
        "name={:?} is ambiguous with purge: a live and a deleted topic have it. Purge "
        "the deleted one as {}; for the live one, delete it without purge first",
        name, topics.front()->name);
  }
  if (topics.empty()) return tl::unexpected(topic.error());
  if (!includes_deleted) {
    return make_error(
        ErrorCode::kNotFound,
        "topic {:?} does not exist: it is already deleted; use purge to free its space", name);
  }
  for (const auto& deleted : topics) {
    if (deleted->id == topic_id) return std::vector{deleted};
  }
  for (const auto& older : std::span(topics).subspan(1)) {
    if (topic_id || older->config.deletion->is_purged()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "name={:?} is ambiguous with purge: several deleted topics had it. Name one "
                      "of them, such as {} or {}",
                      name, topics.front()->name, older->name);
  }
  return topics;
}

Result<> check_new_name(const ClusterView& view, const Topic& topic, const std::string& new_name,
                        bool is_forced) {
  TRY(validate_topic_name(new_name));
  if (view.get_metadata().topic_ids.contains(new_name)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "topic {:?} already exists; use new_name (--as) to restore {} beside it",
                      new_name, topic.name);
  }
  TRY(check_name_is_free(view, new_name, topic.id));
  const std::string_view old_name = get_original_name(topic.name);
  const std::vector<NodeId> nodes = list_unconfirmed_nodes(view, *topic.config.deletion);
  if (new_name == old_name || is_forced || nodes.empty()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "nodes [{}] have not confirmed the deletion, and would store appends to {:?} "
                    "in {:?}; reconnect them, or use force if they are stopped",
                    join_values(nodes, ", "), old_name, new_name);
}

}  // namespace

Result<Json> delete_topic(ClusterView& view, const Arguments& arguments) {
  const bool should_purge = TRY(arguments.get_value("purge", false));
  const bool is_forced = TRY(arguments.get_value("force", false));
  if (is_forced && !should_purge)
    return make_error(ErrorCode::kInvalidArgument, "force applies only together with purge");
  const auto id = TRY(arguments.find_value<TopicId>("topic_id"));
  const auto topics =
      TRY(select_topics(view, TRY(arguments.get_value<std::string>("name")), id, should_purge));
  const Topic& newest = *topics.front();
  if (id && id != newest.id)
    return make_error(ErrorCode::kNotFound, ErrorCause::kTopicId,
                      "topic_id={} is not that of topic {:?}", *id, newest.name);
  if (newest.is_internal()) {
    return make_error(ErrorCode::kInvalidArgument, "the internal topic {:?} cannot be deleted",
                      newest.name);
  }
  const Duration purge_delay =
      should_purge || has_full_disk(view, newest) ? Duration{} : view.options.topic_purge_delay;
  Json json = make_topic_json(view, newest, newest.partitions.size());
  json["purge_delay_ms"] = purge_delay / 1ms;
  if (TRY(arguments.get_value("dry_run", false))) return json;
  for (const auto& topic : topics) {
    if (is_forced) {
      remove_topics(view, {topic->id});
    } else {
      schedule_purge(view, *topic, purge_delay);
    }
  }
  advance_deletions(view);
  return json;
}

Result<Json> undelete_topic(ClusterView& view, const Arguments& arguments) {
  const std::string name = TRY(arguments.get_value<std::string>("name"));
  std::vector topics = list_deleted_topics(view.get_metadata(), name);
  std::erase_if(topics, [](const auto& topic) { return topic->config.deletion->is_purged(); });
  if (topics.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "topic {:?} is not among the deleted topics that can be restored; see `vrlog "
                      "topic list --deleted`",
                      name);
  }
  const Topic& topic = *topics.front();
  const std::string new_name =
      TRY(arguments.get_value("new_name", std::string(get_original_name(topic.name))));
  const bool is_forced = TRY(arguments.get_value("force", false));
  TRY(check_new_name(view, topic, new_name, is_forced));
  // A deleted topic does not block a revert.
  const FormatVersion version =
      std::min(topic.format_version, view.get_metadata().get_format_version());
  if (const std::string blocker = find_topic_revert_blocker(topic, version); !blocker.empty()) {
    // The blocker's remedy, which follows the semicolon, is that for a revert.
    return make_error(ErrorCode::kFailedPrecondition,
                      "topic {:?} cannot be restored, because format version {} does not support "
                      "{}; run `vrlog upgrade finalize`",
                      name, version, blocker.substr(0, blocker.find(';')));
  }
  if (!is_forced) TRY(check_consumers_can_follow(view, topic, new_name));
  restore_topic(view, topic, new_name);
  return make_topic_json(view, *view.get_metadata().find_topic(topic.id), topic.partitions.size());
}

Result<Json> check_deletion(ClusterView& view, const Arguments& arguments) {
  const Topic* topic =
      view.get_metadata().find_topic(TRY(arguments.get_value<TopicId>("topic_id")));
  if (topic == nullptr || !topic->config.deletion ||
      (!may_acknowledge_appends(view, *topic) && !may_serve_offsets(view, *topic)))
    return Json::object();
  return make_unconfirmed_deletion_error(view, *topic);
}

Result<Json> confirm_deletions(ClusterView& view, const Arguments& arguments) {
  const auto node = TRY(get_node(view, TRY(arguments.get_value<NodeId>("node_id"))));
  view.confirm_version(node->id, TRY(arguments.get_value<MetadataVersion>("metadata_version")));
  advance_deletions(view);
  return Json::object();
}

}  // namespace vrlog::control
