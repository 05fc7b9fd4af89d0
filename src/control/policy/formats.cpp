#include "control/policy/formats.h"

#include "base/log.h"
#include "base/user_names.h"
#include "control/blocker_version.h"
#include "control/cluster_settings.h"
#include "control/metadata_format.h"
#include "control/policy/delta_parts.h"
#include "control/policy/revert_blockers.h"
#include "control/text.h"
#include "format/features.h"

namespace vrlog::control {
namespace {

constexpr FormatVersion kTransactionVersion = get_first_version(Feature::kTransactions);

void change_formats(ClusterView& view, const FormatState& formats,
                    std::vector<TopicDefinition> topics = {}) {
  log_info("event=formats_changed level={} floor={} topic_count={}", formats.level, formats.floor,
           topics.size());
  // Each prefix of the parts is a state that changes of single topics also produce. In particular,
  // no topic is raised while the finalize can still be cancelled.
  for (MetadataDelta& part : split_delta(view.get_metadata(), {.topics = std::move(topics)})) {
    part.formats = formats;
    part.formats->change_version = view.get_metadata().version + 1;
    view.change_metadata(std::move(part));
  }
}

// Brings the versions of the selected topics, and the cluster's level if all are, into range.
void clamp_versions(ClusterView& view, const std::set<TopicId>& selection,
                    format::VersionRange range) {
  FormatState formats = view.get_metadata().formats;
  formats.pending_finalize.reset();
  formats.pending_revert.reset();
  if (selection.empty() && !range.contains(formats.level)) {
    const bool skips_version =
        range.min > formats.level + 1 && has_feature(range.min, Feature::kPreviousLevel);
    view.unrecorded_previous_level = skips_version ? std::optional(formats.level) : std::nullopt;
    formats.previous_level.reset();
    formats.level = std::clamp(formats.level, range.min, range.max);
  }
  std::vector<TopicDefinition> topics;
  for (const auto& [id, topic] : view.get_metadata().topics) {
    if (!is_selected(selection, id) || range.contains(topic->format_version)) continue;
    topics.emplace_back(*topic).format_version =
        std::clamp(topic->format_version, range.min, range.max);
    // check_revert has found no grant, and a later one could not be enforced by every release.
    if (!has_feature(topics.back().format_version, Feature::kAnonymousRestriction))
      topics.back().state.cluster_settings.erase(kAnonymousRestrictionSetting);
  }
  change_formats(view, formats, std::move(topics));
}

// Returns "<group> <problem>" for the first selected group that has no primary or for which
// describe_problem(report) is not empty. That must be the same for all groups of a class.
std::string find_group_problem(const ClusterView& view, const std::set<TopicId>& topics,
                               Function<std::string(const GroupReport&)> describe_problem) {
  std::string result;
  const auto check_group = [&](GroupId group, const Assignment& assignment) {
    if (!result.empty() || assignment.is_sealed || !is_selected(topics, group.topic)) return;
    const GroupObservation* report = view.find_serving_report(group);
    const std::string problem = report == nullptr ? "has no primary" : describe_problem(*report);
    if (!problem.empty()) result = fmt::format("{} {}", view.format_group(group), problem);
  };
  const ClusterMetadata& metadata = view.get_metadata();
  if (!topics.empty()) {
    metadata.for_each_group(check_group);
    return result;
  }
  for (const auto& [group, group_count] : view.list_group_classes())
    check_group(group, *metadata.find_assignment(group));
  return result;
}

std::string find_unconverted_group(const ClusterView& view, const std::set<TopicId>& topics) {
  return find_group_problem(view, topics, [&](const GroupReport& report) -> std::string {
    if (report.format_version == view.get_metadata().find_topic(report.group.topic)->format_version)
      return {};
    return fmt::format("is at format version {}", report.format_version);
  });
}

// Nodes that are down convert when they return.
std::string find_unconverted_node(const ClusterView& view) {
  const FormatState& formats = view.get_metadata().formats;
  for (const auto& node : view.list_nodes()) {
    const NodeReport& report = view.get_observation(node->id).report;
    if (!view.is_down(node->id) &&
        (report.converted_version < formats.change_version ||
         report.format_level != formats.level || report.format_floor != formats.floor)) {
      return fmt::format("node {} has not made format level {} and floor {} durable", node->id,
                         formats.level, formats.floor);
    }
  }
  return {};
}

std::string find_unfinished_step(const ClusterView& view, const std::set<TopicId>& topics) {
  std::string step = find_unconverted_group(view, topics);
  if (step.empty()) step = find_unconverted_node(view);
  if (step.empty() && view.get_metadata().formats.pending_revert)
    step = "the internal topics have not started to convert";
  if (step.empty() &&
      view.get_metadata().formats.floor > get_active_versions(view.get_metadata()).max) {
    step = "the format floor has not been lowered";
  }
  if (step.empty() && view.unrecorded_previous_level) step = "the previous level is not recorded";
  return step;
}

// Whether the pending finalize undoes a revert that a group blocks, or that a restored group has
// missed. The nodes of that group never report their conversion, and never lower their floors.
bool undoes_blocked_revert(const ClusterView& view) {
  const ClusterMetadata& metadata = view.get_metadata();
  const FormatState& formats = metadata.formats;
  std::set<NodeId> blocked_nodes;
  metadata.for_each_group([&](GroupId group, const Assignment& assignment) {
    const GroupObservation* report = view.find_serving_report(group);
    if (report == nullptr || report->revert_blocker.empty() ||
        get_blocker_version(report->format_version) <
            metadata.find_topic(group.topic)->format_version)
      return;
    for (const NodeId node : assignment.list_member_nodes()) blocked_nodes.insert(node);
  });
  // After a completed revert, another node can be about to lower the floor that it has reported.
  const bool was_floor_lowered = formats.pending_finalize->previous_floor < formats.floor;
  return !blocked_nodes.empty() && std::ranges::all_of(view.list_nodes(), [&](const auto& node) {
    const NodeReport& report = view.get_observation(node->id).report;
    return report.format_floor >= formats.floor &&
           (!was_floor_lowered || blocked_nodes.contains(node->id) ||
            report.converted_version >= formats.change_version);
  });
}

// Returns a condition that delays finalize but ends by itself.
std::string find_finalize_delay(const ClusterView& view, const std::set<TopicId>& topics) {
  for (const auto& node : view.list_nodes()) {
    if (!view.is_up(node->id)) return fmt::format("node {} has not reported", node->id);
    if (node->permit) return fmt::format("node {} is catching up after its restart", node->id);
  }
  return find_group_problem(view, topics, [](const GroupReport& report) {
    const bool is_pending = report.digest_state == DigestState::kPending ||
                            report.digest_state == DigestState::kPendingInSync;
    return is_pending ? "has not compared state digests" : "";
  });
}

Result<> check_topic_count(const ClusterMetadata& metadata, std::size_t count,
                           std::string_view advice) {
  const std::size_t limit = get_max_delta_size(metadata) / sizeof(TopicId);
  if (count <= limit) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the count={} of topics exceeds the limit={} of the node with the smallest "
                    "wal_size; {}",
                    count, limit, advice);
}

// Returns the topics with records of revert that are not at version, with that version.
std::vector<TopicDefinition> change_reverted_topics(const ClusterMetadata& metadata,
                                                    const PendingRevert& revert,
                                                    FormatVersion version) {
  std::vector<TopicDefinition> topics;
  for (const auto& [id, topic] : metadata.topics) {
    if (is_selected(revert.topics, id) && !topic->is_internal() &&
        !revert.older_topics.contains(id) && topic->format_version != version)
      topics.emplace_back(*topic).format_version = version;
  }
  return topics;
}

void cancel_pending_revert(ClusterView& view, const Error& cause) {
  FormatState formats = view.get_metadata().formats;
  log_warning("event=revert_cancelled cause={:?}", cause.message);
  view.revert_cancellation = cause;
  // The last change removes it, so that the next control primary resumes from any prefix.
  change_formats(view, formats,
                 change_reverted_topics(view.get_metadata(), formats.pending_revert.value(),
                                        kTransactionVersion));
  formats.pending_revert.reset();
  change_formats(view, formats);
}

// A partition can take a transactional record until it has converted, and can convert back without
// a loss. A coordinator cannot, because it drops its transactional IDs, so it converts last.
void advance_pending_revert(ClusterView& view) {
  const FormatState formats = view.get_metadata().formats;
  const PendingRevert& revert = formats.pending_revert.value();
  constexpr FormatVersion kVersion = kTransactionVersion - 1;
  if (auto topics = change_reverted_topics(view.get_metadata(), revert, kVersion); !topics.empty())
    return change_formats(view, formats, std::move(topics));
  // The report of a group alone can be from before a cancelled revert.
  const bool is_converted =
      find_unconverted_group(view, revert.topics).empty() && find_unconverted_node(view).empty();
  // A blocked group need not represent its class until the others have converted.
  const auto get_blocker = [](const GroupReport& report) {
    return report.format_version >= kTransactionVersion ? report.revert_blocker : "";
  };
  if (!is_converted && find_group_problem(view, revert.topics, get_blocker).empty()) return;
  if (const Result<> allowed = check_revert(view, kVersion, revert.topics); !allowed)
    return cancel_pending_revert(view, allowed.error());
  if (is_converted) clamp_versions(view, revert.topics, {.max = kVersion});
}

Result<> start_pending_revert(ClusterView& view, const std::set<TopicId>& topics) {
  FormatState formats = view.get_metadata().formats;
  PendingRevert revert{.topics = topics};
  for (const auto& [id, topic] : view.get_metadata().topics) {
    if (is_selected(topics, id) && topic->format_version < kTransactionVersion)
      revert.older_topics.insert(id);
  }
  TRY(check_topic_count(view.get_metadata(), topics.size() + revert.older_topics.size(),
                        "name fewer, or finalize those that are reverted already"));
  formats.pending_finalize.reset();
  formats.pending_revert = revert;
  view.revert_cancellation.reset();
  change_formats(view, formats,
                 change_reverted_topics(view.get_metadata(), revert, kTransactionVersion - 1));
  return {};
}

}  // namespace

Result<> check_revert(const ClusterView& view, FormatVersion version,
                      const std::set<TopicId>& topics) {
  std::vector<std::string> blockers = list_revert_blockers(view, version, topics);
  if (blockers.empty() && is_selected(topics, kControlTopic)) {
    const std::string field = find_metadata_revert_blocker(view.get_metadata(), version);
    if (!field.empty()) blockers.push_back("the metadata uses " + field);
  }
  if (blockers.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition, "cannot revert to format version {}: {}",
                    version, blockers.front());
}

Result<> check_build_versions(const ClusterMetadata& metadata, format::VersionRange versions) {
  if (versions.max < metadata.formats.floor) {
    return make_error(
        ErrorCode::kUnsupportedVersion,
        "the cluster uses format version {} and this build supports only {}; use a newer "
        "build, or run `vrlog upgrade revert` first",
        metadata.formats.floor, versions);
  }
  const FormatVersion lowest = get_active_versions(metadata).min;
  if (lowest < versions.min) {
    return make_error(
        ErrorCode::kUnsupportedVersion,
        "the cluster uses format version {} and this build supports only {}; run `vrlog "
        "upgrade finalize` on a release that supports both first",
        lowest, versions);
  }
  return {};
}

format::VersionRange get_common_versions(const ClusterView& view) {
  format::VersionRange range;
  for (const auto& node : view.list_nodes()) {
    range = {std::max(range.min, node->format_versions.min),
             std::min(range.max, node->format_versions.max)};
  }
  return range;
}

format::VersionRange get_active_versions(const ClusterMetadata& metadata,
                                         const std::set<TopicId>& topics) {
  const FormatVersion first = topics.empty() ? metadata.formats.level
                                             : metadata.find_topic(*topics.begin())->format_version;
  format::VersionRange range{first, first};
  for (const auto& [id, topic] : metadata.topics) {
    if (!is_selected(topics, id)) continue;
    range = {std::min(range.min, topic->format_version),
             std::max(range.max, topic->format_version)};
  }
  return range;
}

std::vector<std::string> list_finalize_blockers(const ClusterView& view, FormatVersion version) {
  std::vector<std::string> blockers;
  for (const auto& node : view.list_nodes()) {
    if (view.is_down(node->id)) {
      blockers.push_back(fmt::format("node {} is down (start or decommission it)", node->id));
    } else if (!node->format_versions.contains(version)) {
      blockers.push_back(fmt::format("node {} runs release {:?}, which supports only {}", node->id,
                                     node->build_version, node->format_versions));
    } else if (node->permit && node->permit->process_id == node->process_id) {
      blockers.push_back(fmt::format("node {} holds a restart permit", node->id));
    }
  }
  for (const GroupId group : view.get_mismatched_groups()) {
    blockers.push_back(fmt::format("the state digests of {} differ", view.format_group(group)));
  }
  return blockers;
}

Result<std::string> finalize_format(ClusterView& view, FormatVersion version,
                                    const std::set<TopicId>& topics) {
  FormatState formats = view.get_metadata().formats;
  const FormatVersion lowest = get_active_versions(view.get_metadata(), topics).min;
  if (version < lowest) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "format_version={} is below the active version {}; use `vrlog upgrade revert`", version,
        lowest);
  }
  if (version == lowest) return find_unfinished_step(view, topics);
  TRY(check_topic_count(view.get_metadata(), topics.size(), "finalize fewer at a time"));
  if (!formats.pending_finalize) {
    const std::vector<std::string> blockers = list_finalize_blockers(view, version);
    if (!blockers.empty()) {
      const std::size_t shown_count = std::min<std::size_t>(blockers.size(), 10);
      return make_error(ErrorCode::kFailedPrecondition, "cannot finalize format version {}: {}{}",
                        version, join_values(std::span(blockers).first(shown_count), "; "),
                        shown_count < blockers.size() ? "; and more" : "");
    }
    std::string delay = find_finalize_delay(view, topics);
    if (!delay.empty()) return delay;
    view.default_revert_version.reset();
    view.revert_cancellation.reset();
    formats.pending_revert.reset();
    formats.pending_finalize = {
        .version = version, .previous_floor = formats.floor, .topics = topics};
    formats.floor = std::max(formats.floor, version);
    change_formats(view, formats);
  }
  return fmt::format("the nodes are raising their format floor to {}", formats.floor);
}

Result<std::string> revert_format(ClusterView& view, FormatVersion version,
                                  const std::set<TopicId>& topics) {
  const FormatVersion highest = get_active_versions(view.get_metadata(), topics).max;
  if (version > highest) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "format_version={} is above the active version {}; use `vrlog upgrade finalize`", version,
        highest);
  }
  // A group can start to use a newer feature until its primary learns of the revert.
  const Result<> allowed = check_revert(view, version, topics);
  const std::optional<PendingRevert>& pending = view.get_metadata().formats.pending_revert;
  // An operation that fails changes nothing, so only the next call is refused.
  if (!allowed && pending && pending->topics == topics) {
    cancel_pending_revert(view, allowed.error());
    return allowed.error().message;
  }
  TRY(allowed);
  if (pending) return find_unfinished_step(view, {});
  if (highest > version) {
    // Only a serving primary can say whether its group uses a newer feature, and it reports those
    // of its own version. Each call therefore goes back at most one version.
    std::string delay = find_group_problem(view, topics, [&](const GroupReport& report) {
      return report.format_version > highest
                 ? fmt::format("is at format version {}", report.format_version)
                 : "";
    });
    if (!delay.empty()) return delay;
    const bool ends_transactions =
        highest == kTransactionVersion && view.get_metadata().formats.level >= highest;
    if (!ends_transactions) {
      clamp_versions(view, topics, {.max = highest - 1});
    } else if (view.can_use_feature(Feature::kTransactions)) {
      TRY(start_pending_revert(view, topics));
    } else {
      return fmt::format("the control group is converting to format version {}", highest);
    }
    if (highest - 1 > version)
      return fmt::format("the groups are converting to format version {}", highest - 1);
  }
  cancel_pending_finalize(view);
  return find_unfinished_step(view, topics);
}

FormatVersion get_revert_version(const ClusterMetadata& metadata, const std::set<TopicId>& topics) {
  const FormatState& formats = metadata.formats;
  const FormatVersion highest = get_active_versions(metadata, topics).max;
  // The floor is higher during a revert, which continues, and during a finalize, which is
  // cancelled.
  if (topics.empty() && formats.floor > highest) return highest;
  if (highest > formats.level) return formats.level;
  return std::min(highest - 1, formats.previous_level.value_or(highest));
}

void cancel_pending_finalize(ClusterView& view) {
  FormatState formats = view.get_metadata().formats;
  if (!formats.pending_finalize) return;
  log_warning("event=finalize_cancelled format_version={}", formats.pending_finalize->version);
  formats.floor = formats.pending_finalize->previous_floor;
  formats.pending_finalize.reset();
  change_formats(view, formats);
}

void deselect_topics(ClusterView& view, const std::vector<TopicId>& removed_topics) {
  const auto is_removed = [&](TopicId id) {
    return !view.get_metadata().topics.contains(id) || std::ranges::count(removed_topics, id) > 0;
  };
  FormatState formats = view.get_metadata().formats;
  // An empty selection means every topic, so the change ends with its last one.
  if (auto& finalize = formats.pending_finalize) {
    if (std::erase_if(finalize->topics, is_removed) == 0) return;
    if (finalize->topics.empty()) return cancel_pending_finalize(view);
  } else if (auto& revert = formats.pending_revert) {
    const std::size_t selected_count = std::erase_if(revert->topics, is_removed);
    if (selected_count + std::erase_if(revert->older_topics, is_removed) == 0) return;
    if (selected_count > 0 && revert->topics.empty()) revert.reset();
  } else {
    return;
  }
  change_formats(view, formats);
}

void advance_format_change(ClusterView& view) {
  // Release 1.6.0 leaves a purged topic selected.
  deselect_topics(view, {});
  FormatState formats = view.get_metadata().formats;
  if (const std::optional<PendingFinalize>& pending = formats.pending_finalize) {
    if (!list_finalize_blockers(view, pending->version).empty()) {
      cancel_pending_finalize(view);
    } else if (find_unconverted_node(view).empty() || undoes_blocked_revert(view)) {
      clamp_versions(view, pending->topics, {.min = pending->version});
    }
    return;
  }
  if (formats.pending_revert) return advance_pending_revert(view);
  if (view.unrecorded_previous_level && view.can_use_feature(Feature::kPreviousLevel)) {
    formats.previous_level = std::exchange(view.unrecorded_previous_level, std::nullopt);
    view.change_metadata({.formats = formats});
  }
  const FormatVersion highest = get_active_versions(view.get_metadata()).max;
  if (formats.floor > highest && find_unconverted_node(view).empty() &&
      find_unconverted_group(view, {}).empty()) {
    formats.floor = highest;
    change_formats(view, formats);
  }
}

}  // namespace vrlog::control
