#include <ranges>

#include "control/policy/cluster_view.h"

// The part of ClusterView that keeps its GroupClasses current.
namespace vrlog::control {
namespace {

// The order of nodes is irrelevant.
void add_sorted_nodes(auto&& nodes, GroupClasses::Signature& signature) {
  signature.push_back(std::ranges::size(nodes));
  const auto start = std::ssize(signature);
  for (const NodeId node : nodes) signature.push_back(node.value);
  std::sort(signature.begin() + start, signature.end());
}

}  // namespace

// set_liveness discards all reports of a node at once. The groups of a class lose theirs together,
// and the ID of the observation keeps them apart from those that are reported again.
void ClusterView::classify_group(GroupId group) const {
  if (!classes_.pending_ranges) return;
  const Topic* topic = metadata_.find_topic(group.topic);
  if (topic == nullptr || group.partition >= topic->partitions.size())
    return classes_.remove_group(group);
  const Assignment& assignment = *topic->partitions[group.partition];
  const std::optional<TopicDeletion>& deletion = topic->config.deletion;
  GroupClasses::Signature signature{std::min(group.topic, kFirstUserTopic).value,
                                    topic->format_version.value};
  for (const bool flag : {deletion && deletion->is_purged(), assignment.is_sealed,
                          assignment.has_abandoned_move, mismatched_groups_.contains(group)})
    signature.push_back(flag ? 1 : 0);
  const auto members = assignment.membership.members | std::views::transform(&format::Member::node);
  add_sorted_nodes(members, signature);
  add_sorted_nodes(assignment.target_nodes, signature);
  if (const GroupObservation* report = find_serving_report(group)) {
    add_sorted_nodes(report->in_sync_nodes, signature);
    signature.insert(signature.end(),
                     {report->leader.value, get_observation(report->leader).id,
                      report->membership.members.size(), report->format_version.value,
                      static_cast<std::uint64_t>(report->digest_state)});
  } else {
    signature.push_back(UINT64_MAX);
  }
  absl::InlinedVector<NodeId, 10> nodes(assignment.target_nodes.begin(),
                                        assignment.target_nodes.end());
  for (const NodeId node : members) {
    if (!assignment.has_target(node)) nodes.push_back(node);
    const NodeObservation& observation = get_observation(node);
    if (!observation.replica_problems.contains(group)) continue;
    signature.insert(signature.end(), {node.value, observation.id,
                                       static_cast<std::uint64_t>(get_problem_code(node, group))});
  }
  classes_.set_signature(group, signature, nodes);
}

bool ClusterView::classify_pending_groups(std::size_t max_count) const {
  auto& ranges = classes_.pending_ranges;
  if (!ranges) {
    ranges.emplace();
    for (const auto& [id, topic] : metadata_.topics) invalidate_classes(id);
  }
  for (std::size_t count = 0; !ranges->empty(); ranges->erase(ranges->begin())) {
    auto& [topic, range] = *ranges->begin();
    for (; range.first < range.second; ++range.first) {
      if (count++ == max_count) return true;
      classify_group({topic, range.first});
    }
  }
  return false;
}

void ClusterView::invalidate_classes(TopicId id) const {
  const Topic* topic = metadata_.find_topic(id);
  if (topic != nullptr && classes_.pending_ranges)
    (*classes_.pending_ranges)[id] = {0, topic->partitions.size()};
}

std::vector<GroupClass> ClusterView::list_group_classes() const {
  classify_pending_groups(SIZE_MAX);
  return classes_.list_classes();
}

std::vector<GroupClass> ClusterView::list_group_classes(NodeId node) const {
  classify_pending_groups(SIZE_MAX);
  return classes_.list_classes(node);
}

std::vector<GroupId> ClusterView::list_distinct_groups(NodeId node) const {
  const std::vector<GroupClass> classes = list_group_classes(node);
  std::vector<GroupId> groups(classes.size());
  std::ranges::transform(classes, groups.begin(), &GroupClass::first_group);
  return groups;
}

std::set<NodeId> ClusterView::list_peers(NodeId node) const {
  std::set<NodeId> peers;
  for (const GroupId group : list_distinct_groups(node)) {
    for (const format::Member& member : metadata_.find_assignment(group)->membership.members) {
      if (member.node != node) peers.insert(member.node);
    }
  }
  return peers;
}

}  // namespace vrlog::control
