#include "control/admin/balance_status.h"
#include "control/admin/handlers.h"
#include "control/policy/formats.h"
#include "control/policy/permits.h"
#include "control/policy/revert_blockers.h"
#include "control/policy/roll/fleet_roll.h"
#include "format/support.h"

namespace vrlog::control {
namespace {

// These keep RollState within one entry.
constexpr std::size_t kMaxBlockedBuildCount = 16;
constexpr std::size_t kMaxTextSize = 300;
// The node's peers are sent its permit at once. The others learn of it before any new leader.
constexpr Duration kPermitDeliveryDelay = 50ms;

FormatVersion get_newest_version(const ClusterView& view) {
  const auto& versions = view.get_metadata().node_summary.max_format_versions;
  return versions.empty() ? format::kFormat1 : versions.rbegin()->first;
}

Result<std::set<TopicId>> get_selected_topics(const ClusterView& view, const Arguments& arguments) {
  const std::vector<std::string> names =
      TRY(arguments.get_value("topics", std::vector<std::string>()));
  std::set<TopicId> topics;
  for (const std::string& name : names) topics.insert(TRY(get_topic(view, name))->id);
  return topics;
}

Json make_format_progress_json(const ClusterView& view, FormatVersion version,
                               const std::string& waiting_for) {
  Json json = make_progress_json(waiting_for);
  json["format_version"] = version;
  json["down_nodes"] = Json::array();
  for (const auto& node : view.list_nodes()) {
    if (view.is_down(node->id)) json["down_nodes"].push_back(node->id);
  }
  return json;
}

// Returns the target of a revert of the cluster that names none.
FormatVersion select_revert_version(const ClusterView& view, bool is_poll) {
  const std::optional<FormatVersion> previous = view.default_revert_version;
  if (previous && (is_poll || *previous < get_active_versions(view.get_metadata()).max))
    return *previous;
  return get_revert_version(view.get_metadata());
}

// The formats through which a revert passes cannot store its target, and a new control primary
// would derive another one. A revert of several steps therefore advances only in calls that name
// it.
Result<Json> announce_revert_version(ClusterView& view, FormatVersion version) {
  const std::string advice = fmt::format(
      "this revert passes through several formats, so repeat the call with format_version={}",
      version);
  if (std::exchange(view.default_revert_version, version) == version) {
    view.default_revert_version.reset();
    return make_error(ErrorCode::kInvalidArgument, "{}", advice);
  }
  Json json = make_format_progress_json(view, version, advice);
  json["has_started"] = false;
  return json;
}

// Answers the poll of a revert that is neither running nor complete. A blocker may have cancelled
// it, which a new control primary can name only after the group's report.
Result<Json> explain_ended_revert(const ClusterView& view, const Arguments& arguments,
                                  FormatVersion version, const std::set<TopicId>& topics) {
  TRY(check_revert(view, version, topics));
  if (view.revert_cancellation) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{}. That has cancelled the revert and is no longer reported, so run it again",
        view.revert_cancellation->message);
  }
  std::string waiting_for;
  view.get_metadata().for_each_group([&](GroupId group, const Assignment& assignment) {
    if (waiting_for.empty() && !assignment.is_sealed && is_selected(topics, group.topic) &&
        view.find_last_report(group) == nullptr) {
      waiting_for =
          fmt::format("the revert has ended, and {} has not reported whether it blocks it",
                      view.format_group(group));
    }
  });
  if (waiting_for.empty()) {
    TRY(check_may_start(arguments,
                        "revert: a finalize, or a blocker that has ended and that a previous "
                        "control primary has logged as event=revert_cancelled"));
  }
  Json json = make_format_progress_json(view, version, waiting_for);
  json["has_started"] = false;
  return json;
}

// A node that died during its upgrade would otherwise hold its permit forever.
void release_abandoned_permits(ClusterView& view) {
  for (const NodeId node : list_permit_holders(view.get_metadata())) {
    if (view.is_down(node)) release_permit(view, node);
  }
}

void add_roll_status(const ClusterView& view, Json& status) {
  const RollState& roll = view.get_metadata().roll;
  const bool has_mismatch = !view.get_mismatched_groups().empty();
  status["is_paused"] = !roll.pause_reason.empty() || has_mismatch;
  status["pause_reason"] = roll.pause_reason.empty() && has_mismatch
                               ? "state digests differ, so only a rollback is permitted"
                               : roll.pause_reason;
  status["roll"] = make_roll_json(view);
  status["permit_holders"] = list_permit_holders(view.get_metadata());
  for (const char* name : {"blocked_builds", "waiting_nodes", "digest_mismatches"})
    status[name] = Json::array();
  for (const auto& [build_id, reason] : roll.blocked_builds) {
    status["blocked_builds"].push_back({{"build_id", build_id}, {"reason", reason}});
  }
  for (const auto& [node, request] : view.permit_requests) {
    if (!request.waiting_reason.empty())
      status["waiting_nodes"].push_back({{"node_id", node}, {"reason", request.waiting_reason}});
  }
  for (const GroupId group : view.get_mismatched_groups())
    status["digest_mismatches"].push_back(view.format_group(group));
}

void add_format_status(const ClusterView& view, Json& status) {
  const ClusterMetadata& metadata = view.get_metadata();
  bool is_pending = metadata.formats.pending_finalize || metadata.formats.pending_revert ||
                    metadata.formats.floor > get_active_versions(metadata).max;
  std::map<FormatVersion, std::size_t> group_counts;
  metadata.for_each_group([&](GroupId group, const Assignment& assignment) {
    const GroupObservation* report = view.find_last_report(group);
    if (report == nullptr || assignment.is_sealed) return;
    ++group_counts[report->format_version];
    is_pending =
        is_pending || report->format_version != metadata.find_topic(group.topic)->format_version;
  });
  status["is_format_change_pending"] = is_pending;
  status["groups_by_format"] = Json::array();
  for (const auto& [version, count] : group_counts)
    status["groups_by_format"].push_back({{"format_version", version}, {"group_count", count}});
  status["topics"] = Json::array();
  for (const auto& [id, topic] : metadata.topics) {
    if (!topic->is_internal())
      status["topics"].push_back(
          {{"name", topic->name}, {"format_version", topic->format_version}});
  }
}

}  // namespace

Result<Json> request_permit(ClusterView& view, const Arguments& arguments) {
  const auto node = TRY(get_node(view, TRY(arguments.get_value<NodeId>("node_id"))));
  const std::string build_id = TRY(arguments.get_value<std::string>("build_id"));
  format::VersionRange versions = node->format_versions;
  versions.min = TRY(arguments.get_value("min_format_version", versions.min));
  versions.max = TRY(arguments.get_value("max_format_version", versions.max));
  if (const Result<> result = check_build_versions(view.get_metadata(), versions); !result) {
    return make_error(ErrorCode::kFailedPrecondition, "{}", result.error().message);
  }
  if (const Result<> result =
          format::check_support_window({.max = get_newest_version(view)}, versions);
      !result) {
    return make_error(ErrorCode::kFailedPrecondition, "build {:?} is refused: {}", build_id,
                      result.error().message);
  }
  const std::uint64_t abort_count = view.get_metadata().roll.abort_count;
  if (TRY(arguments.get_value("abort_count", abort_count)) < abort_count) {
    return Json{{"state", "aborted"},
                {"reason", "`vrlog upgrade abort` was run"},
                {"abort_count", abort_count}};
  }
  const std::string blocker = acquire_permit(
      view, node->id, build_id, TRY(arguments.get_value<std::string>("build_version", "")));
  return Json{
      {"state", blocker.empty() ? "granted" : "waiting"},
      {"reason", blocker},
      // Up to 500 waiting nodes together then send at most 250 requests a second.
      {"poll_interval_ms", std::clamp<std::size_t>(4 * view.permit_requests.size(), 100, 2000)},
      {"delivery_delay_ms", kPermitDeliveryDelay / 1ms},
      {"abort_count", abort_count}};
}

Result<Json> return_permit(ClusterView& view, const Arguments& arguments) {
  const auto node = TRY(get_node(view, TRY(arguments.get_value<NodeId>("node_id"))));
  const std::string failed_build_id = TRY(arguments.get_value<std::string>("failed_build_id", ""));
  const std::string reason = TRY(arguments.get_value<std::string>("reason", ""));
  if (!failed_build_id.empty()) {
    RollState roll = view.get_metadata().roll;
    if (roll.blocked_builds.size() >= kMaxBlockedBuildCount)
      roll.blocked_builds.erase(roll.blocked_builds.begin());
    roll.blocked_builds[failed_build_id.substr(0, kMaxTextSize)] =
        fmt::format("it failed on node {}: {}", node->id, reason.substr(0, kMaxTextSize));
    view.change_metadata({.roll = std::move(roll)});
  } else if (awaits_digests(view, *node, TRY(arguments.get_value<std::string>("build_id", "")))) {
    return make_progress_json("the node's groups have not compared state digests");
  }
  release_upgrade_permit(view, node->id);
  reserve_permits(view);
  return make_progress_json("");
}

Result<Json> pause_upgrade(ClusterView& view, const Arguments& arguments) {
  RollState roll = view.get_metadata().roll;
  roll.pause_reason = "`vrlog upgrade pause` was run";
  roll.failed_nodes.clear();
  if (roll.fleet_roll) roll.fleet_roll->has_paused_itself = false;
  for (auto& [node, request] : view.permit_requests) request.precedes_pause = true;
  view.change_metadata({.roll = std::move(roll)});
  return get_upgrade_status(view, arguments);
}

Result<Json> resume_upgrade(ClusterView& view, const Arguments& arguments) {
  const bool should_skip_comparison = TRY(arguments.get_value("skip_comparison", false));
  release_abandoned_permits(view);
  view.roll_start_time = view.now;
  const RollState& paused = view.get_metadata().roll;
  RollState roll{.abort_count = paused.abort_count, .fleet_roll = paused.fleet_roll};
  if (roll.fleet_roll) {
    roll.fleet_roll->has_paused_itself = false;
    if (should_skip_comparison) roll.fleet_roll->compares_service = false;
  }
  view.change_metadata({.roll = std::move(roll)});
  return get_upgrade_status(view, arguments);
}

Result<Json> abort_upgrade(ClusterView& view, const Arguments& arguments) {
  TRY(abort_fleet_roll(view, TRY(arguments.get_value("roll_back", false))));
  RollState roll = view.get_metadata().roll;
  ++roll.abort_count;
  // The pause after a failure belongs to the aborted roll. An operator's lasts until `resume`.
  if (!std::exchange(roll.failed_nodes, {}).empty()) roll.pause_reason.clear();
  view.change_metadata({.roll = std::move(roll)});
  release_abandoned_permits(view);
  view.permit_requests.clear();
  view.roll_start_time.reset();
  return get_upgrade_status(view, arguments);
}

Result<Json> get_upgrade_status(ClusterView& view, const Arguments& /*arguments*/) {
  const ClusterMetadata& metadata = view.get_metadata();
  const FormatVersion newest = get_newest_version(view);
  const bool has_newer_format = newest > get_active_versions(metadata).min;
  const std::vector<std::string> blockers =
      has_newer_format ? list_finalize_blockers(view, newest) : std::vector<std::string>();
  const FormatVersion revert_version = select_revert_version(view, /*is_poll=*/false);
  Json status{{"has_control_quorum", view.has_control_quorum()},
              {"format_level", metadata.formats.level},
              {"format_floor", metadata.formats.floor},
              {"revert_format_version", revert_version},
              {"revert_blockers", revert_version < format::kFormat1
                                      ? std::vector<std::string>()
                                      : list_revert_blockers(view, revert_version)},
              {"max_common_format_version", get_common_versions(view).max},
              {"can_finalize", has_newer_format && blockers.empty() && view.has_control_quorum()},
              {"finalize_blockers", blockers},
              {"builds", make_builds_json(view)}};
  add_roll_status(view, status);
  add_format_status(view, status);
  return status;
}

Result<Json> finalize_upgrade(ClusterView& view, const Arguments& arguments) {
  const std::set<TopicId> topics = TRY(get_selected_topics(view, arguments));
  const FormatVersion version =
      TRY(arguments.get_value("format_version", get_newest_version(view)));
  const auto has_started = [&, &metadata = view.get_metadata()] {
    return metadata.formats.pending_finalize
               ? metadata.formats.pending_finalize->version == version &&
                     metadata.formats.pending_finalize->topics == topics
               : get_active_versions(metadata, topics).min >= version;
  };
  // finalize_format names the blocker that has cancelled a finalize.
  if (!view.get_metadata().formats.pending_finalize && !has_started() &&
      list_finalize_blockers(view, version).empty()) {
    // A revert of some topics leaves the same metadata as a failover between two parts of the
    // delta.
    TRY(check_may_start(arguments,
                        "finalize, or a failover of the control group has interrupted it; run it "
                        "again to complete it"));
  }
  Json json = make_format_progress_json(view, version, TRY(finalize_format(view, version, topics)));
  json["has_started"] = has_started();
  json["hints"] = list_balance_hints(view);
  return json;
}

Result<Json> revert_upgrade(ClusterView& view, const Arguments& arguments) {
  const ClusterMetadata& metadata = view.get_metadata();
  const std::set<TopicId> topics = TRY(get_selected_topics(view, arguments));
  const auto named_version = TRY(arguments.find_value<FormatVersion>("format_version"));
  const bool is_poll = TRY(arguments.get_value("is_poll", false));
  // The metadata of a revert in progress does not show its target.
  if (!named_version && topics.empty() && !view.default_revert_version) {
    TRY(check_may_start(arguments,
                        "revert, or a new control primary does not know its target; repeat it with "
                        "the format_version of its first response"));
  }
  const FormatVersion version = named_version.value_or(
      topics.empty() ? select_revert_version(view, is_poll) : get_revert_version(metadata, topics));
  if (version < format::kFormat1) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot revert: no format version precedes {}", format::kFormat1);
  }
  const auto has_started = [&] {
    if (const auto& pending = metadata.formats.pending_revert; pending && pending->topics == topics)
      return version + 1 >= get_first_version(Feature::kTransactions);
    return !metadata.formats.pending_finalize &&
           get_active_versions(metadata, topics).max <= version;
  };
  if (is_poll && !has_started()) return explain_ended_revert(view, arguments, version, topics);
  if (!named_version && topics.empty() && version + 1 < get_active_versions(metadata).max)
    return announce_revert_version(view, version);
  Json json = make_format_progress_json(view, version, TRY(revert_format(view, version, topics)));
  if (topics.empty() && (!named_version || view.default_revert_version != version))
    view.default_revert_version = named_version ? std::nullopt : std::optional(version);
  json["has_started"] = has_started();
  return json;
}

}  // namespace vrlog::control
