#include "control/policy/layout.h"

#include <absl/functional/function_ref.h>

#include "control/policy/redundancy.h"

namespace vrlog::control {
namespace {

std::vector<NodeId> subtract_nodes(std::vector<NodeId> nodes, const std::vector<NodeId>& excluded) {
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(excluded, node) > 0; });
  return nodes;
}

// Several drained or down nodes could become the majority of a new group. Keeps the drained ones
// that the replica count or the rack diversity needs.
std::vector<NodeId> remove_drained_nodes(const ClusterView& view, std::vector<NodeId> nodes,
                                         std::size_t replica_count) {
  const ClusterMetadata& metadata = view.get_metadata();
  std::vector<NodeId> drained_nodes = nodes;
  std::erase_if(drained_nodes, [&](NodeId node) { return !metadata.find_node(node)->is_draining; });
  const auto may_be_absent = [&](NodeId node) {
    return view.is_down(node) || metadata.find_node(node)->is_draining;
  };
  if (std::ranges::count_if(nodes, may_be_absent) <= 1) return nodes;
  // A node that is down is only here because it is needed, and shares its rack's replicas.
  std::erase_if(drained_nodes, [&](NodeId node) { return view.is_down(node); });
  const auto get_diversity = [&](const std::vector<NodeId>& candidates) {
    return std::tuple(std::min(replica_count, candidates.size()),
                      std::min(replica_count, count_racks(metadata, candidates)),
                      can_survive_rack_loss(list_racks(metadata, candidates), replica_count));
  };
  const auto diversity = get_diversity(nodes);
  for (const NodeId node : drained_nodes) {
    std::vector<NodeId> remaining_nodes = nodes;
    std::erase(remaining_nodes, node);
    if (get_diversity(remaining_nodes) == diversity) nodes = std::move(remaining_nodes);
  }
  return nodes;
}

// Removes the nodes for which is_unsuitable is true, except those that replica_count needs to reach
// rack_count racks. The nodes of a needed rack share its replicas, unless they could be a majority.
void remove_unsuitable_nodes(const ClusterMetadata& metadata, std::vector<NodeId>& nodes,
                             std::size_t replica_count, std::size_t rack_count,
                             absl::FunctionRef<bool(NodeId)> is_unsuitable) {
  const auto try_remove = [&](const std::vector<NodeId>& removed_nodes) {
    std::vector<NodeId> remaining_nodes = subtract_nodes(nodes, removed_nodes);
    if (remaining_nodes.size() < replica_count ||
        count_racks(metadata, remaining_nodes) < rack_count)
      return false;
    nodes = std::move(remaining_nodes);
    return true;
  };
  std::vector<NodeId> unsuitable_nodes;
  std::ranges::copy_if(nodes, std::back_inserter(unsuitable_nodes), is_unsuitable);
  if (try_remove(unsuitable_nodes)) return;
  std::map<std::string_view, std::vector<NodeId>> racks;
  for (const NodeId node : unsuitable_nodes) racks[metadata.find_node(node)->rack].push_back(node);
  std::erase_if(racks, [&](const auto& rack) { return try_remove(rack.second); });
  for (const auto& [rack, rack_nodes] : racks) {
    const Racks all_racks = list_racks(metadata, nodes);
    if (std::ranges::count(all_racks, rack) == std::ssize(rack_nodes) &&
        (racks.size() == 1 || rack_count == replica_count) &&
        can_survive_rack_loss(all_racks, replica_count))
      continue;
    for (const NodeId node : rack_nodes) try_remove({node});
  }
}

std::vector<NodeId> list_eligible_nodes(const ClusterView& view, std::size_t replica_count) {
  const ClusterMetadata& metadata = view.get_metadata();
  std::vector<NodeId> nodes = list_data_nodes(metadata);
  const std::size_t rack_count = std::min(replica_count, count_racks(metadata, nodes));
  const auto remove_nodes = [&](absl::FunctionRef<bool(NodeId)> is_unsuitable) {
    remove_unsuitable_nodes(metadata, nodes, replica_count, rack_count, is_unsuitable);
  };
  remove_nodes([&](NodeId node) { return view.is_down(node); });
  if (replica_count == 0) return nodes;
  remove_nodes([&](NodeId node) { return view.get_observation(node).report.is_disk_full; });
  remove_nodes([&](NodeId node) { return !measure_capacity(view, node).can_store({}); });
  return remove_drained_nodes(view, std::move(nodes), replica_count);
}

}  // namespace

Layout::Layout(const ClusterView& view, TopicId topic, std::size_t required_replica_count) {
  const ClusterMetadata& metadata = view.get_metadata();
  std::map<std::string_view, std::size_t> racks;
  for (const auto& [id, node] : metadata.nodes) {
    rack_indexes_[id] = racks.try_emplace(node->rack, racks.size()).first->second;
  }
  rack_sizes_.resize(racks.size());
  absl::flat_hash_map<NodeId, std::size_t> ranks;
  const std::vector<NodeId> nodes = list_eligible_nodes(view, required_replica_count);
  const std::vector<double> weights = compute_node_weights(view, nodes);
  for (const NodeId node : nodes) {
    ring.push_back({.id = node,
                    .rack_index = get_rack_index(node),
                    .weight = topic < kFirstUserTopic ? 1 : weights[ring.size()],
                    .capacity = measure_capacity(view, node)});
    ranks[node] = rack_sizes_[get_rack_index(node)]++;
  }
  // Spreads the nodes of each rack evenly around the ring.
  std::ranges::sort(ring, {}, [&](const Node& node) {
    return std::pair((((2 * ranks[node.id]) + 1) << 32U) / rack_sizes_[node.rack_index],
                     node.rack_index);
  });
  for (std::size_t index = 0; index < ring.size(); ++index) ring_indexes_[ring[index].id] = index;

  metadata.for_each_group([&](GroupId group, const Assignment& assignment) {
    if (assignment.is_sealed ||
        std::min(group.topic, kFirstUserTopic) != std::min(topic, kFirstUserTopic))
      return;
    add_group(view, group, assignment);
  });
  ordered_group_count_ = groups.size();
}

void Layout::add_group(const ClusterView& view, GroupId group, const Assignment& assignment) {
  groups.push_back(
      {.id = group, .demand = estimate_demand(view, group), .assignment = &assignment});
  set_targets(groups.size() - 1, assignment.target_nodes);
}

std::size_t Layout::find_or_add_group(const ClusterView& view, GroupId group) {
  const auto ordered_groups = std::span(groups).first(ordered_group_count_);
  const auto found = std::ranges::lower_bound(ordered_groups, group, {}, &Group::id);
  if (found != ordered_groups.end() && found->id == group) return found - ordered_groups.begin();
  add_group(view, group, *view.get_metadata().find_assignment(group));
  return groups.size() - 1;
}

std::optional<std::size_t> Layout::find_ring_index(NodeId node) const {
  const auto found = ring_indexes_.find(node);
  if (found == ring_indexes_.end()) return std::nullopt;
  return found->second;
}

std::size_t Layout::count_in_rack(const std::vector<NodeId>& targets,
                                  std::size_t rack_index) const {
  return std::ranges::count(targets, rack_index,
                            [this](NodeId node) { return get_rack_index(node); });
}

std::size_t Layout::get_rack_limit(std::size_t replica_count) const {
  std::size_t limit = 0;
  for (std::size_t capacity = 0; capacity < std::min(replica_count, ring.size()); ++limit) {
    capacity += std::ranges::count_if(rack_sizes_, [&](std::size_t size) { return size > limit; });
  }
  return limit;
}

void Layout::set_targets(std::size_t group_index, std::vector<NodeId> targets) {
  Group& group = groups[group_index];
  for (const NodeId target : group.targets) {
    if (const auto index = find_ring_index(target)) {
      Node& node = ring[*index];
      std::erase(node.groups, group_index);
      node.stored_size -= group.demand.get_planned_size();
      --node.topic_counts[group.id.topic];
      if (group.needs_copy(target)) node.capacity.add_copies(group.demand, -1);
    }
  }
  group.targets = std::move(targets);
  for (const NodeId target : group.targets) {
    if (const auto index = find_ring_index(target)) {
      Node& node = ring[*index];
      node.groups.push_back(group_index);
      node.stored_size += group.demand.get_planned_size();
      ++node.topic_counts[group.id.topic];
      if (group.needs_copy(target)) node.capacity.add_copies(group.demand);
    }
  }
}

std::optional<NodeId> Layout::choose_additional_node(std::size_t group_index,
                                                     const std::vector<NodeId>& targets,
                                                     const std::set<NodeId>& avoided_nodes) const {
  std::vector<std::size_t> rack_counts(rack_sizes_.size());
  for (const NodeId target : targets) ++rack_counts[get_rack_index(target)];
  const std::size_t origin = targets.empty() ? 0 : find_ring_index(targets.front()).value_or(0);
  const Group& group = groups[group_index];
  const auto is_excluded = [&](const Node& node) {
    return std::ranges::count(targets, node.id) > 0 || !can_store(group_index, node);
  };
  const auto get_cost = [&](const Node& node) {
    const std::size_t distance = (&node - ring.data() + ring.size() - origin) % ring.size();
    return std::tuple(is_excluded(node), rack_counts[node.rack_index],
                      avoided_nodes.contains(node.id),
                      !node.capacity.can_store_until_retention(group.demand),
                      (static_cast<double>(node.groups.size()) + 0.5) / node.weight,
                      node.count_replicas(group.id.topic), node.stored_size,
                      std::min(distance, ring.size() - distance));
  };
  const auto best = std::ranges::min_element(ring, {}, get_cost);
  if (best == ring.end() || is_excluded(*best)) return std::nullopt;
  return best->id;
}

std::size_t count_racks(const ClusterMetadata& metadata, const std::vector<NodeId>& nodes) {
  std::set<std::string_view> racks;
  for (const NodeId node : nodes) racks.insert(metadata.find_node(node)->rack);
  return racks.size();
}

std::vector<NodeId> list_active_nodes(const ClusterMetadata& metadata) {
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : metadata.nodes) {
    if (node->state == NodeState::kActive) nodes.push_back(id);
  }
  return nodes;
}

std::vector<NodeId> list_dedicated_nodes(const ClusterMetadata& metadata) {
  const std::vector<NodeId> nodes = list_active_nodes(metadata);
  const Assignment* control = metadata.find_assignment(kControlGroup);
  if (control == nullptr || nodes.size() < kMinLargeClusterSize) return {};
  // Rack diversity comes first.
  constexpr std::size_t kMaxReplicaCount = 5;
  if (count_racks(metadata, subtract_nodes(nodes, control->target_nodes)) <
      std::min(kMaxReplicaCount, count_racks(metadata, nodes)))
    return {};
  return control->target_nodes;
}

std::vector<NodeId> list_data_nodes(const ClusterMetadata& metadata) {
  return subtract_nodes(list_active_nodes(metadata), list_dedicated_nodes(metadata));
}

}  // namespace vrlog::control
