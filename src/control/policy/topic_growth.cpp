#include "control/policy/topic_growth.h"

#include "control/policy/health.h"

namespace vrlog::control {
namespace {

// Longer than the interval between the attempts of a caller.
constexpr Duration kAnnouncementLifetime = 10s;

bool can_announce_growth(const ClusterView& view, const Topic& topic) {
  return view.can_use_feature(Feature::kTopicState) &&
         has_feature(topic.format_version, Feature::kTopicState);
}

// Returns the first partition in service in which no majority of the nodes satisfies predicate.
std::optional<GroupId> find_partition_without_majority(const ClusterView& view, const Topic& topic,
                                                       const auto& predicate) {
  for (GroupId group{topic.id}; group.partition < topic.partitions.size(); ++group.partition) {
    const format::Membership& membership = topic.partitions[group.partition]->membership;
    const auto count = std::ranges::count_if(membership.members, predicate, &format::Member::node);
    if (std::cmp_less(count, membership.get_majority_size()) && is_in_service(view, group))
      return group;
  }
  return std::nullopt;
}

}  // namespace

Result<> check_growth(const ClusterView& view, const Topic& topic) {
  const std::optional<GroupId> group = find_partition_without_majority(
      view, topic, [&](NodeId node) { return !view.is_down(node); });
  if (!group) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "a majority of {} is down, and could report the old partition count to "
                    "producers; start its nodes, or use force (--force)",
                    view.format_group(*group));
}

Result<> request_growth(ClusterView& view, const Topic& topic) {
  if (!can_announce_growth(view, topic)) return {};
  // A node reports only a version that it has stored.
  const auto has_announcement = [&](NodeId node) {
    const std::optional<MetadataVersion>& version = topic.state.growth_version;
    return version && view.get_observation(node).report.converted_version >= *version;
  };
  const auto group = find_partition_without_majority(view, topic, has_announcement);
  if (!group) return {};
  view.topic_timers.growth_request_times[topic.id] = view.topic_timers.run_time;
  return make_error(ErrorCode::kUnavailable,
                    "no majority of {} has stored the announcement of more partitions yet",
                    view.format_group(*group));
}

void update_growth_announcements(ClusterView& view) {
  std::map<TopicId, Duration>& times = view.topic_timers.growth_request_times;
  std::erase_if(times, [&](const auto& entry) {
    return view.topic_timers.run_time - entry.second > kAnnouncementLifetime;
  });
  std::vector<TopicDefinition> changed_topics;
  for (const auto& [id, topic] : view.get_metadata().topics) {
    const bool is_requested = times.contains(id) && can_announce_growth(view, *topic);
    if (is_requested != topic->state.growth_version.has_value()) changed_topics.push_back(*topic);
  }
  for (TopicDefinition& topic : changed_topics) {
    std::optional<MetadataVersion>& version = topic.state.growth_version;
    version = version ? std::nullopt : std::optional(view.get_metadata().version + 1);
    view.change_metadata({.topics = {std::move(topic)}});
  }
}

}  // namespace vrlog::control
