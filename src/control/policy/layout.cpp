#include "control/policy/layout.h"

#include "control/policy/redundancy.h"

namespace vrlog::control {
namespace {

std::vector<NodeId> subtract_nodes(std::vector<NodeId> nodes, const std::vector<NodeId>& excluded) {
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(excluded, node) > 0; });
  return nodes;
}

// Several drained nodes could become the majority of a new group. Keeps those that the replica
// count or the rack diversity needs.
std::vector<NodeId> remove_drained_nodes(const ClusterMetadata& metadata, std::vector<NodeId> nodes,
                                         std::size_t replica_count) {
  std::vector<NodeId> drained_nodes = nodes;
  std::erase_if(drained_nodes, [&](NodeId node) { return !metadata.find_node(node)->is_draining; });
  if (replica_count == 0 || drained_nodes.size() <= 1) return nodes;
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

std::vector<NodeId> list_eligible_nodes(const ClusterView& view, std::size_t replica_count) {
  const ClusterMetadata& metadata = view.get_metadata();
  std::vector<NodeId> data_nodes = list_data_nodes(metadata);
  std::vector<NodeId> usable_nodes = data_nodes;
  std::erase_if(usable_nodes, [&](NodeId node) {
    return view.is_down(node) || view.get_observation(node).report.is_disk_full;
  });
  if (usable_nodes.size() < replica_count ||
      count_racks(metadata, usable_nodes) <
          std::min(replica_count, count_racks(metadata, data_nodes))) {
    return data_nodes;
  }
  return remove_drained_nodes(metadata, std::move(usable_nodes), replica_count);
}

// Shifts primaries along chains of groups, from a node with many to one with few. When no such
// chain is left, no other choice of primaries is more even.
class PrimaryBalancer {
 public:
  PrimaryBalancer(Layout& layout, std::size_t first_group_index)
      : layout_(layout),
        first_group_index_(first_group_index),
        weight_(first_group_index + 1),
        loads_(layout.ring.size()),
        is_settled_(layout.ring.size()) {}

  void balance_primaries() {
    for (std::size_t index = 0; index < layout_.groups.size(); ++index) {
      if (const auto node = layout_.find_ring_index(layout_.groups[index].targets.front())) {
        loads_[*node] += index < first_group_index_ ? 1 : weight_;
      }
    }
    while (const std::optional<std::size_t> source = find_busiest_node()) shift_primary(*source);
  }

 private:
  struct Step {
    std::size_t previous_node = 0;
    std::size_t group_index = 0;
  };

  std::optional<std::size_t> find_busiest_node() const {
    std::optional<std::size_t> busiest;
    for (std::size_t node = 0; node < loads_.size(); ++node) {
      if (!is_settled_[node] && (!busiest || loads_[node] > loads_[*busiest])) busiest = node;
    }
    return busiest;
  }

  // Searches breadth-first. If source reaches no less loaded node, neither does any node it
  // reaches.
  void shift_primary(std::size_t source) {
    absl::flat_hash_map<std::size_t, Step> steps{{source, {}}};
    std::vector<std::size_t> queue{source};
    for (std::size_t position = 0; position < queue.size(); ++position) {
      const Layout::Node& node = layout_.ring[queue[position]];
      for (const std::size_t group_index : node.groups) {
        const std::vector<NodeId>& targets = layout_.groups[group_index].targets;
        if (group_index < first_group_index_ || targets.front() != node.id) continue;
        for (const NodeId target : targets) {
          const std::optional<std::size_t> next = layout_.find_ring_index(target);
          if (!next || is_settled_[*next]) continue;
          if (!steps.try_emplace(*next, Step{queue[position], group_index}).second) continue;
          if (loads_[*next] + weight_ < loads_[source]) {
            apply_steps(steps, source, *next);
            return;
          }
          queue.push_back(*next);
        }
      }
    }
    for (const std::size_t node : queue) is_settled_[node] = true;
  }

  void apply_steps(const absl::flat_hash_map<std::size_t, Step>& steps, std::size_t source,
                   std::size_t sink) {
    loads_[source] -= weight_;
    loads_[sink] += weight_;
    for (std::size_t node = sink; node != source; node = steps.at(node).previous_node) {
      std::vector<NodeId>& targets = layout_.groups[steps.at(node).group_index].targets;
      std::iter_swap(targets.begin(), std::ranges::find(targets, layout_.ring[node].id));
    }
  }

  Layout& layout_;
  std::size_t first_group_index_;
  // One primary that may be shifted outweighs all of those that may not.
  std::uint64_t weight_;
  std::vector<std::uint64_t> loads_;
  std::vector<bool> is_settled_;
};

}  // namespace

Layout::Layout(const ClusterView& view, TopicId topic, std::size_t required_replica_count) {
  const ClusterMetadata& metadata = view.get_metadata();
  std::map<std::string_view, std::size_t> racks;
  for (const auto& [id, node] : metadata.nodes) {
    rack_indexes_[id] = racks.try_emplace(node->rack, racks.size()).first->second;
  }
  rack_sizes_.resize(racks.size());
  absl::flat_hash_map<NodeId, std::size_t> ranks;
  for (const NodeId node : list_eligible_nodes(view, required_replica_count)) {
    ring.push_back({.id = node, .rack_index = get_rack_index(node)});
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
    groups.push_back({.id = group, .stored_size = view.get_stored_size(group)});
    set_targets(groups.size() - 1, assignment.target_nodes);
  });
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
      std::erase(ring[*index].groups, group_index);
      ring[*index].stored_size -= group.stored_size;
    }
  }
  group.targets = std::move(targets);
  for (const NodeId target : group.targets) {
    if (const auto index = find_ring_index(target)) {
      ring[*index].groups.push_back(group_index);
      ring[*index].stored_size += group.stored_size;
    }
  }
}

std::optional<NodeId> Layout::choose_additional_node(const std::vector<NodeId>& targets,
                                                     const std::set<NodeId>& avoided_nodes) const {
  std::vector<std::size_t> rack_counts(rack_sizes_.size());
  for (const NodeId target : targets) ++rack_counts[get_rack_index(target)];
  const std::size_t origin = targets.empty() ? 0 : find_ring_index(targets.front()).value_or(0);
  const auto get_cost = [&](const Node& node) {
    const std::size_t distance = (&node - ring.data() + ring.size() - origin) % ring.size();
    return std::tuple(std::ranges::count(targets, node.id), rack_counts[node.rack_index],
                      avoided_nodes.contains(node.id), node.groups.size(), node.stored_size,
                      std::min(distance, ring.size() - distance));
  };
  const auto best = std::ranges::min_element(ring, {}, get_cost);
  if (best == ring.end() || std::ranges::count(targets, best->id) > 0) return std::nullopt;
  return best->id;
}

void Layout::balance_primaries(std::size_t first_group_index) {
  PrimaryBalancer(*this, first_group_index).balance_primaries();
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
