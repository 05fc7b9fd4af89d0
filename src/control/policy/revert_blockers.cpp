#include "control/policy/revert_blockers.h"

#include "base/user_names.h"
#include "control/blocker_version.h"
#include "control/cluster_settings.h"
#include "control/metadata_format.h"
#include "format/features.h"

namespace vrlog::control {
namespace {

// Whether a revert to version allows a rollback to a release that ignores the restriction of
// clients without SASL, while a grant closes some resource to them.
bool drops_anonymous_restriction(const ClusterMetadata& metadata, FormatVersion version) {
  return !has_feature(version, Feature::kAnonymousRestriction) &&
         is_anonymous_restricted(metadata) &&
         std::ranges::any_of(metadata.users, [](const auto& entry) {
           return !std::ranges::all_of(entry.second->grants, &Grant::is_denied);
         });
}

void add_node_blockers(const ClusterView& view, FormatVersion version,
                       std::vector<std::string>& blockers) {
  for (const auto& node : view.list_nodes()) {
    if (version >= node->format_versions.min) continue;
    blockers.push_back(
        fmt::format("node {} supports only {}{}", node->id, node->format_versions,
                    node->format_versions.min == get_first_version(Feature::kVolumes)
                        ? ", as it has several data_directories; move its replicas that have no "
                          "other copy, and upgrade it with one directory"
                        : ""));
  }
}

void add_metadata_blockers(const ClusterMetadata& metadata, FormatVersion version,
                           const std::set<TopicId>& topics, std::vector<std::string>& blockers) {
  std::vector<std::string> features;
  if (is_selected(topics, kControlTopic)) {
    if (drops_anonymous_restriction(metadata, version)) {
      blockers.push_back(
          fmt::format("release 1.5.0 ignores {0}=true, and "
                      "admits clients without SASL to the resources that grants name; if every "
                      "node requires SASL, or to accept that, run `vrlog cluster alter --config "
                      "{0}=false`",
                      kAnonymousRestrictionSetting));
    }
    features = list_metadata_revert_blockers(metadata, version);
  }
  for (const TopicId id : topics)
    features.push_back(find_topic_revert_blocker(*metadata.find_topic(id), version));
  for (const std::string& feature : features) {
    if (!feature.empty()) blockers.push_back("the metadata uses " + feature);
  }
}

// Returns a predicate of the group's name, or an empty string.
std::string find_group_blocker(const ClusterView& view, FormatVersion version, GroupId group,
                               const Assignment& assignment) {
  const ClusterMetadata& metadata = view.get_metadata();
  const GroupObservation* report = view.find_last_report(group);
  // A sealed group may never report to a new control primary.
  const FormatVersion group_version =
      report != nullptr ? report->format_version : metadata.find_topic(group.topic)->format_version;
  if (group_version <= version) return {};
  // No transaction opens any more, and those of a coordinator end by their timeouts.
  if (group.topic == kConsumerGroupTopic && has_feature(group_version, Feature::kTransactions) &&
      !has_feature(metadata.formats.level, Feature::kTransactions) && !assignment.is_sealed)
    return {};
  if (assignment.is_sealed && view.find_serving_report(group) == nullptr)
    return "is sealed and has no primary to convert it; delete its topic";
  if (report == nullptr || version > get_blocker_version(group_version)) return {};
  return report->revert_blocker.empty() ? "" : "uses " + report->revert_blocker;
}

void add_group_blockers(const ClusterView& view, FormatVersion version,
                        const std::set<TopicId>& topics, std::vector<std::string>& blockers) {
  struct BlockedTopic {
    std::string first_blocker;
    std::size_t partition_count = 0;
  };
  std::map<TopicId, BlockedTopic> blocked_topics;
  view.get_metadata().for_each_group([&](GroupId group, const Assignment& assignment) {
    if (!is_selected(topics, group.topic)) return;
    const std::string blocker = find_group_blocker(view, version, group, assignment);
    if (!blocker.empty() && blocked_topics[group.topic].partition_count++ == 0)
      blocked_topics[group.topic].first_blocker =
          fmt::format("{} {}", view.format_group(group), blocker);
  });
  for (const auto& [id, topic] : blocked_topics) {
    blockers.push_back(topic.partition_count == 1
                           ? topic.first_blocker
                           : fmt::format("{} (the first of {} partitions)", topic.first_blocker,
                                         topic.partition_count));
  }
}

}  // namespace

std::vector<std::string> list_revert_blockers(const ClusterView& view, FormatVersion version,
                                              const std::set<TopicId>& topics) {
  std::vector<std::string> blockers;
  add_node_blockers(view, version, blockers);
  add_metadata_blockers(view.get_metadata(), version, topics, blockers);
  add_group_blockers(view, version, topics, blockers);
  return blockers;
}

}  // namespace vrlog::control
