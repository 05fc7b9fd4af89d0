#include "control/policy/topic_merge.h"

#include "control/retention_delay.h"

namespace vrlog::control {
namespace {

// Whether copy descends from that version of metadata.
bool is_common_version(const ClusterMetadata& metadata, const ClusterMetadata& copy,
                       MetadataVersion version) {
  const auto& ended_branches = metadata.lineage->ended_branches;
  const auto ended = std::ranges::find_if(
      ended_branches, [&](const EndedBranch& branch) { return version <= branch.last_version; });
  return copy.includes_version(ended != ended_branches.end() ? ended->id : metadata.lineage->branch,
                               version);
}

// Both histories have created the topic. Null means that one has removed it.
std::optional<TopicDeletion> merge_deletions(const ClusterView& view, const ClusterMetadata& copy,
                                             const Topic* known, const Topic* copied) {
  const auto is_live = [](const Topic* topic) {
    return topic != nullptr && !topic->config.deletion;
  };
  // A copy that descends from the deletion has undeleted the topic.
  if (is_live(copied) && known != nullptr &&
      (is_live(known) || is_common_version(view.get_metadata(), copy,
                                           MetadataVersion{known->config.deletion->version})))
    return std::nullopt;
  const TopicDeletion new_deletion{
      .remaining_ms =
          std::chrono::ceil<std::chrono::milliseconds>(view.options.topic_purge_delay).count()};
  TopicDeletion merged{.has_stopped = true};
  for (const Topic* topic : {known, copied}) {
    if (topic == nullptr) continue;
    const TopicDeletion deletion = topic->config.deletion.value_or(new_deletion);
    merged.version = std::max(merged.version, deletion.version);
    merged.remaining_ms = std::max(merged.remaining_ms, deletion.remaining_ms);
    merged.leader_epoch = std::max(merged.leader_epoch, deletion.leader_epoch);
    merged.has_stopped &= deletion.has_stopped;
  }
  return merged;
}

// Whether a member of topic, which one history has removed, follows the other history.
bool has_remaining_replica(const ClusterMetadata& metadata, const ClusterMetadata& copy,
                           const Topic& topic) {
  return std::ranges::any_of(topic.partitions, [&](const auto& assignment) {
    return std::ranges::any_of(assignment->list_member_nodes(), [&](NodeId node) {
      return has_registered_since_fork(metadata, copy, node) == metadata.topics.contains(topic.id);
    });
  });
}

TopicDefinition merge_definitions(const Topic& known, const Topic& copied) {
  TopicDefinition topic = copied;
  topic.format_version = std::max(known.format_version, copied.format_version);
  topic.min_leader_epoch = std::max(known.min_leader_epoch, copied.min_leader_epoch);
  topic.min_record_epoch = std::max(known.min_record_epoch, copied.min_record_epoch);
  if (topic.id == kControlTopic) {
    topic.replica_count = known.replica_count;
    topic.settings = known.settings;
    topic.state = known.state;
    topic.state.cluster_settings = copied.state.cluster_settings;
    topic.state.merge_released_names(copied.state);
  } else {
    extend_retention_delay(known, topic);
  }
  return topic;
}

// The kept groups skip the leader epochs of the displaced ones, which nodes and clients still know.
void displace_groups(const ClusterView& view, const ClusterMetadata& copy, TopicDefinition& topic) {
  constexpr std::int32_t kEpochMargin = 10'000;
  const ClusterMetadata& metadata = view.get_metadata();
  const Topic& known = *metadata.find_topic(topic.id);
  std::set<Incarnation> incarnations = known.config.displaced_replicas;
  for (GroupId group{topic.id}; group.partition < known.partitions.size(); ++group.partition) {
    const Assignment* displaced = find_displaced_assignment(view, copy, group);
    if (displaced == nullptr) continue;
    const bool is_copy_displaced = displaced == copy.find_assignment(group);
    const Assignment& kept = *(is_copy_displaced ? metadata : copy).find_assignment(group);
    for (const format::Member& member : displaced->membership.members) {
      // The replica of a common member belongs to the history that its node follows.
      if (!kept.membership.contains(member) ||
          has_registered_since_fork(metadata, copy, member.node) != is_copy_displaced)
        incarnations.insert(member.incarnation);
    }
    const GroupObservation* report = view.find_last_report(group);
    const LeaderEpoch epoch =
        std::max({report != nullptr ? report->leader_epoch : LeaderEpoch{}, known.min_leader_epoch,
                  copy.find_topic(topic.id)->min_leader_epoch});
    topic.min_leader_epoch = std::max(topic.min_leader_epoch, epoch + kEpochMargin);
  }
  topic.state.displaced_replicas.merge(incarnations);
}

// Each history can have created a topic of the same name. The copy's topic keeps it.
void rename_conflicting_topics(const ClusterMetadata& copy, std::vector<TopicDefinition>& topics) {
  std::set<std::string> copied_names;
  for (const TopicDefinition& topic : topics) {
    if (copy.topics.contains(topic.id)) copied_names.insert(topic.name);
  }
  for (TopicDefinition& topic : topics) {
    if (!copy.topics.contains(topic.id) && copied_names.contains(topic.name))
      topic.name = fmt::format("{:.200}-conflict-{}", topic.name, topic.id);
  }
}

}  // namespace

bool has_registered_since_fork(const ClusterMetadata& metadata, const ClusterMetadata& copy,
                               NodeId node) {
  const NodeInfo* known = metadata.find_node(node);
  const NodeInfo* copied = copy.find_node(node);
  return known != nullptr &&
         (copied == nullptr || metadata.lineage->is_disk_retired(copied->disk_id) ||
          !is_common_version(metadata, copy, known->registration_version));
}

const Assignment* find_displaced_assignment(const ClusterView& view, const ClusterMetadata& copy,
                                            GroupId group) {
  const ClusterMetadata& metadata = view.get_metadata();
  const Assignment* known = metadata.find_assignment(group);
  const Assignment* copied = copy.find_assignment(group);
  if (known == nullptr || copied == nullptr || group == kControlGroup) return nullptr;
  if (metadata.is_displaced(group, copied->membership)) return copied;
  const std::vector<format::Member>& members = copied->membership.members;
  const auto is_shared = [&](format::Member member) { return known->membership.contains(member); };
  // With equal memberships, the replicas find the fork themselves.
  const bool was_founded_twice = known->founding_branch && copied->founding_branch &&
                                 known->founding_branch != copied->founding_branch &&
                                 known->membership != copied->membership;
  if (known->membership.epoch > copied->membership.epoch)
    return was_founded_twice ? copied : nullptr;
  if (!was_founded_twice && std::ranges::any_of(members, is_shared)) return nullptr;
  const auto remaining_count = std::ranges::count_if(members, [&](format::Member member) {
    return !has_registered_since_fork(metadata, copy, member.node);
  });
  const bool has_majority =
      std::cmp_greater_equal(remaining_count, copied->membership.get_majority_size());
  if (was_founded_twice || known->membership.epoch == copied->membership.epoch)
    return has_majority ? known : copied;
  // Former members are a second group once they have served again.
  const GroupObservation* report = view.find_last_report(group);
  return has_majority && report != nullptr && report->membership == known->membership ? known
                                                                                      : nullptr;
}

std::vector<TopicDefinition> merge_topics(const ClusterView& view, const ClusterMetadata& copy,
                                          MetadataVersion merge_version) {
  const ClusterMetadata& metadata = view.get_metadata();
  std::map<TopicId, std::shared_ptr<const Topic>> all_topics(copy.topics.begin(),
                                                             copy.topics.end());
  all_topics.insert(metadata.topics.begin(), metadata.topics.end());
  std::vector<TopicDefinition> topics;
  for (const auto& [id, either] : all_topics) {
    const Topic* known = metadata.find_topic(id);
    const Topic* copied = copy.find_topic(id);
    const bool is_in_both = known != nullptr && copied != nullptr;
    TopicDefinition topic = *either;
    if (is_in_both) {
      topic = merge_definitions(*known, *copied);
      displace_groups(view, copy, topic);
    }
    std::optional<TopicDeletion> deletion = either->config.deletion;
    const bool is_removed = metadata.is_topic_deleted(id) || copy.is_topic_deleted(id);
    if (is_removed && !has_remaining_replica(metadata, copy, *either)) continue;
    if (is_in_both || is_removed) deletion = merge_deletions(view, copy, known, copied);
    if (deletion) {
      // A version of the other history confirms nothing.
      if (!deletion->has_stopped) deletion->version = merge_version.value;
      topic.name =
          fmt::format("{}{}", make_deleted_name_prefix(get_original_name(topic.name)), topic.id);
    }
    topic.state.deletion = deletion;
    topics.push_back(std::move(topic));
  }
  rename_conflicting_topics(copy, topics);
  return topics;
}

}  // namespace vrlog::control
