#include "control/metadata.h"

#include "control/metadata_format.h"

namespace vrlog::control {
namespace {

auto* find_record(const auto& records, const auto& key) {
  const auto found = records.find(key);
  return found == records.end() ? nullptr : found->second.get();
}

Result<> validate_delta(const ClusterMetadata& base, const MetadataDelta& delta) {
  std::map<TopicId, std::size_t> partition_counts;
  for (const TopicDefinition& topic : delta.topics) {
    partition_counts[topic.id] = 0;
    if (topic.id == kControlTopic) TRY(decode_lineage(topic));
  }
  for (const auto& [group, assignment] : delta.assignments) {
    const Topic* topic = base.find_topic(group.topic);
    if (topic == nullptr && !partition_counts.contains(group.topic)) {
      return make_error(ErrorCode::kCorruption, "group={} has no topic", group);
    }
    std::size_t& partition_count = partition_counts[group.topic];
    if (topic != nullptr) partition_count = std::max(partition_count, topic->partitions.size());
    if (group.partition > partition_count) {
      return make_error(ErrorCode::kCorruption, "group={} is beyond partition_count={}", group,
                        partition_count);
    }
    if (assignment.membership.members.empty() || assignment.target_nodes.empty()) {
      return make_error(ErrorCode::kCorruption, "group={} has no member or no target", group);
    }
    if (group.partition == partition_count) ++partition_count;
  }
  return {};
}

void apply_node_changes(ClusterMetadata& metadata, const std::vector<NodeInfo>& nodes) {
  for (const NodeInfo& node : nodes) {
    if (const NodeInfo* previous = metadata.find_node(node.id))
      metadata.node_summary.remove_node(*previous);
    metadata.node_summary.add_node(node);
    metadata.nodes.set_value(node.id, std::make_shared<const NodeInfo>(node));
  }
}

void apply_topic_changes(ClusterMetadata& metadata, const MetadataDelta& delta) {
  std::map<TopicId, std::shared_ptr<Topic>> copies;
  const auto get_mutable_topic = [&](TopicId id) -> Topic& {
    std::shared_ptr<Topic>& copy = copies[id];
    if (!copy) {
      const Topic* shared = metadata.find_topic(id);
      copy = shared != nullptr ? std::make_shared<Topic>(*shared) : std::make_shared<Topic>();
      metadata.topics.set_value(id, copy);
    }
    return *copy;
  };
  for (const TopicDefinition& definition : delta.topics) {
    Topic& topic = get_mutable_topic(definition.id);
    // A renamed topic releases its old name.
    if (const auto old = metadata.topic_ids.find(topic.name);
        old != metadata.topic_ids.end() && old->second == definition.id)
      metadata.topic_ids.erase(topic.name);
    static_cast<TopicDefinition&>(topic) = definition;
    topic.config = make_topic_config(definition);
    metadata.topic_ids.set_value(definition.name, definition.id);
    if (definition.id == kControlTopic)
      metadata.lineage = std::make_shared<const Lineage>(*decode_lineage(definition));
  }
  for (const auto& [group, assignment] : delta.assignments) {
    get_mutable_topic(group.topic)
        .partitions.set_element(group.partition, std::make_shared<const Assignment>(assignment));
  }
  for (const TopicId id : delta.deleted_topics) {
    if (const Topic* topic = metadata.find_topic(id)) metadata.topic_ids.erase(topic->name);
    metadata.topics.erase(id);
  }
}

void apply_quota_changes(ClusterMetadata& metadata, QuotaTable quotas) {
  if (metadata.quotas) quotas.insert(metadata.quotas->begin(), metadata.quotas->end());
  std::erase_if(quotas, [](const auto& quota) { return quota.second.empty(); });
  metadata.quotas =
      quotas.empty() ? nullptr : std::make_shared<const QuotaTable>(std::move(quotas));
}

}  // namespace

void NodeSummary::add_node(const NodeInfo& node) {
  if (node.permit) permit_holders.insert(node.id);
  if (node.state == NodeState::kDecommissioned) return;
  if (!node.permit) ++settled_builds[node.build_id];
  ++node_count;
  ++max_command_sizes[node.max_command_size];
  ++max_format_versions[node.format_versions.max];
}

void NodeSummary::remove_node(const NodeInfo& node) {
  const auto remove_value = [](auto& counts, const auto& value) {
    if (--counts.at(value) == 0) counts.erase(value);
  };
  permit_holders.erase(node.id);
  if (node.state == NodeState::kDecommissioned) return;
  if (!node.permit) remove_value(settled_builds, node.build_id);
  --node_count;
  remove_value(max_command_sizes, node.max_command_size);
  remove_value(max_format_versions, node.format_versions.max);
}

bool Assignment::is_moving() const {
  return target_nodes.size() != membership.members.size() ||
         !std::ranges::all_of(membership.members, [&](const format::Member& member) {
           return has_target(member.node);
         });
}

std::vector<NodeId> Assignment::list_member_nodes() const {
  std::vector<NodeId> nodes(membership.members.size());
  std::ranges::transform(membership.members, nodes.begin(), &format::Member::node);
  return nodes;
}

const NodeInfo* ClusterMetadata::find_node(NodeId node) const { return find_record(nodes, node); }

const Topic* ClusterMetadata::find_topic(TopicId topic) const { return find_record(topics, topic); }

const Topic* ClusterMetadata::find_topic(std::string_view name) const {
  const auto found = topic_ids.find(name);
  return found == topic_ids.end() ? nullptr : find_topic(found->second);
}

const Assignment* ClusterMetadata::find_assignment(GroupId group) const {
  const Topic* topic = find_topic(group.topic);
  if (topic == nullptr || group.partition >= topic->partitions.size()) return nullptr;
  return topic->partitions[group.partition].get();
}

bool ClusterMetadata::is_displaced(GroupId group, const format::Member& member) const {
  const Topic* topic = find_topic(group.topic);
  return topic != nullptr && topic->config.displaced_replicas.contains(member.incarnation);
}

bool ClusterMetadata::is_displaced(GroupId group, const format::Membership& membership) const {
  const auto is_member_displaced = [&](const format::Member& member) {
    return is_displaced(group, member);
  };
  if (std::ranges::none_of(membership.members, is_member_displaced)) return false;
  const Assignment* kept = find_assignment(group);
  if (kept == nullptr) return true;
  // Before the merge, the kept group can have replaced a member by the displaced replica on that
  // node. It can remove that replica only once the assignment has the epoch.
  const auto kept_count = std::ranges::count_if(membership.members, [&](format::Member member) {
    return kept->membership.contains(member) && !is_member_displaced(member);
  });
  if (membership.epoch > kept->membership.epoch &&
      std::cmp_greater_equal(kept_count, membership.get_majority_size()))
    return false;
  // Both groups can have a founder on one disk.
  return std::ranges::any_of(membership.members, [&](const format::Member& member) {
    return is_member_displaced(member) && !kept->membership.contains(member);
  });
}

const User* ClusterMetadata::find_user(std::string_view name) const {
  return find_record(users, name);
}

std::size_t ClusterMetadata::get_max_command_size() const {
  const auto& sizes = node_summary.max_command_sizes;
  return sizes.empty() ? UINT32_MAX : sizes.begin()->first;
}

FormatVersion ClusterMetadata::get_format_version() const {
  const Topic* control_topic = find_topic(kControlTopic);
  return control_topic == nullptr ? formats.level
                                  : std::min(formats.level, control_topic->format_version);
}

bool ClusterMetadata::has_issued_topic_id(TopicId topic) const {
  return (topic >= lineage->first_topic_id && topic < next_topic_id) ||
         std::ranges::any_of(lineage->earlier_topic_ids, [topic](const auto& range) {
           return topic >= range.first && topic < range.second;
         });
}

bool ClusterMetadata::includes_version(BranchId branch, MetadataVersion copy_version) const {
  if (branch == lineage->branch) return copy_version <= version;
  const auto ended = std::ranges::find(lineage->ended_branches, branch, &EndedBranch::id);
  return copy_version <= (ended != lineage->ended_branches.end() ? ended->last_version
                                                                 : lineage->max_dropped_version);
}

Result<> ClusterMetadata::apply_delta(const MetadataDelta& delta) {
  if (delta.cluster_id) {
    TRY(validate_delta(ClusterMetadata{}, delta));
    *this = ClusterMetadata{.cluster_id = *delta.cluster_id};
  } else if (delta.version == version + 1) {
    TRY(validate_delta(*this, delta));
  } else {
    return make_error(ErrorCode::kCorruption,
                      "metadata delta version={} does not follow version={}", delta.version,
                      version);
  }
  const FormatVersion previous_format = get_format_version();
  version = delta.version;
  if (delta.next_topic_id) next_topic_id = *delta.next_topic_id;
  if (delta.min_leader_epoch) min_leader_epoch = *delta.min_leader_epoch;
  if (delta.formats) formats = *delta.formats;
  if (delta.roll) roll = *delta.roll;
  if (delta.rebalance) rebalance = *delta.rebalance;
  apply_node_changes(*this, delta.nodes);
  apply_topic_changes(*this, delta);
  for (const auto& [name, user] : delta.users) {
    if (user) {
      users.set_value(name, std::make_shared<const User>(*user));
    } else {
      users.erase(name);
    }
  }
  if (!delta.quotas.empty()) apply_quota_changes(*this, delta.quotas);
  if (get_format_version() >= previous_format || delta.cluster_id) return {};
  MetadataDelta snapshot = make_snapshot();
  clear_newer_fields(snapshot, get_format_version());
  return apply_delta(snapshot);
}

MetadataDelta ClusterMetadata::make_snapshot() const {
  MetadataDelta snapshot{.version = version,
                         .cluster_id = cluster_id,
                         .next_topic_id = next_topic_id,
                         .formats = formats,
                         .roll = roll,
                         .rebalance = rebalance};
  if (min_leader_epoch != LeaderEpoch{}) snapshot.min_leader_epoch = min_leader_epoch;
  for (const auto& [id, node] : nodes) snapshot.nodes.push_back(*node);
  for (const auto& [id, topic] : topics) snapshot.topics.push_back(*topic);
  for_each_group([&](GroupId group, const Assignment& assignment) {
    snapshot.assignments.emplace_hint(snapshot.assignments.end(), group, assignment);
  });
  for (const auto& [name, user] : users) snapshot.users[name] = *user;
  if (quotas) snapshot.quotas = *quotas;
  return snapshot;
}

}  // namespace vrlog::control
