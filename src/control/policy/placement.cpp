#include "control/policy/placement.h"

#include <cmath>

#include "control/policy/primary_balancer.h"

namespace vrlog::control {
namespace {

// Assigns the ring's nodes in passes, each of which gives a node as many replicas as its weight.
class NodeQueue {
 public:
  NodeQueue(const Layout& layout, std::size_t origin) : layout_(layout), origin_(origin) {
    for (std::size_t index = 0; index < layout.ring.size(); ++index) {
      initial_counts_.push_back(layout.ring[index].groups.size());
      insert_node({.ring_index = index});
    }
  }

  std::vector<NodeId> take_nodes(std::size_t replica_count) {
    std::vector<NodeId> targets;
    std::vector<Position> taken;
    while (targets.size() < replica_count) {
      const std::size_t rack_limit = layout_.get_rack_limit(targets.size() + 1);
      const auto next = std::ranges::find_if(queue_, [&](const Position& position) {
        return layout_.count_in_rack(targets, layout_.ring[position.ring_index].rack_index) <
               rack_limit;
      });
      CHECK(next != queue_.end(), "replica_count={} rack_limit={}", replica_count, rack_limit);
      targets.push_back(layout_.ring[next->ring_index].id);
      taken.push_back(*next);
      queue_.erase(next);
    }
    for (Position position : taken) {
      ++position.added_count;
      insert_node(position);
    }
    return targets;
  }

 private:
  struct Position {
    double pass = 0;
    // The node's replicas in all topics, divided by its weight.
    double load = 0;
    std::size_t order = 0;
    std::size_t ring_index = 0;
    std::size_t added_count = 0;

    auto operator<=>(const Position&) const = default;
  };

  // Passes start at different nodes. Otherwise a node could share all its groups with the same two
  // peers, which would take over all its load and be the only sources for its rebuild.
  void insert_node(Position position) {
    constexpr std::array<std::size_t, 7> kRotations{0, 1, 0, 2, 4, 3, 2};
    const std::size_t replica_count = initial_counts_[position.ring_index] + position.added_count;
    const double weight = layout_.ring[position.ring_index].weight;
    position.pass = (static_cast<double>(position.added_count) + 0.5) / weight;
    position.load = static_cast<double>(replica_count) / weight;
    const std::size_t rotation = kRotations[replica_count % kRotations.size()];
    position.order = (position.ring_index + origin_ + rotation) % layout_.ring.size();
    queue_.insert(position);
  }

  const Layout& layout_;
  std::size_t origin_;
  std::vector<std::size_t> initial_counts_;
  std::set<Position> queue_;
};

// Appends the groups from first_group up to partition_count to layout.
void add_groups(Layout& layout, GroupId first_group, std::uint32_t partition_count,
                std::size_t replica_count, std::size_t origin) {
  NodeQueue queue(layout, origin);
  const std::size_t first_group_index = layout.groups.size();
  absl::flat_hash_map<NodeId, std::size_t> primary_counts;
  const auto get_primary_count = [&](NodeId node) { return primary_counts[node]; };
  for (GroupId group = first_group; group.partition < partition_count; ++group.partition) {
    std::vector<NodeId> targets = queue.take_nodes(replica_count);
    std::ranges::rotate(targets, std::ranges::min_element(targets, {}, get_primary_count));
    // The second member leads after the first fails, so a node's groups alternate between peers.
    if (primary_counts[targets.front()]++ % 2 == 1)
      std::reverse(targets.begin() + 1, targets.end());
    layout.groups.push_back({.id = group});
    layout.set_targets(layout.groups.size() - 1, std::move(targets));
  }
  BalancePass pass;
  balance_primaries(layout, first_group_index, pass);
}

// Returns 0 if replicas and primaries are both within one of even.
std::size_t compute_imbalance(const Layout& layout) {
  std::set<std::size_t> replica_counts;
  std::set<std::size_t> primary_counts;
  for (const Layout::Node& node : layout.ring) {
    replica_counts.insert(std::lround(static_cast<double>(node.groups.size()) / node.weight));
    primary_counts.insert(std::ranges::count(node.groups, node.id, [&](std::size_t group) {
      return layout.groups[group].targets.front();
    }));
  }
  const auto get_excess = [](const std::set<std::size_t>& counts) {
    return std::max<std::size_t>(*counts.rbegin() - *counts.begin(), 1) - 1;
  };
  return get_excess(replica_counts) + get_excess(primary_counts);
}

}  // namespace

Result<> validate_replica_count(std::string_view name, std::size_t replica_count) {
  if (replica_count == 1 || replica_count == 3 || replica_count == 5) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is {}, but must be 3 or 5 (or 1, for development)", name, replica_count);
}

Result<> check_node_count(const ClusterMetadata& metadata, std::size_t replica_count) {
  const std::size_t node_count = list_active_nodes(metadata).size();
  if (node_count >= replica_count) return {};
  return make_error(ErrorCode::kFailedPrecondition, "replicas={} exceeds the {} active nodes",
                    replica_count, node_count);
}

Assignment make_founding_assignment(const ClusterMetadata& metadata, GroupId group,
                                    const std::vector<NodeId>& nodes, FormatVersion version) {
  Assignment assignment{.target_nodes = nodes, .founding_format_version = version};
  for (const NodeId node : nodes) {
    const DiskId disk = metadata.find_node(node)->disk_id;
    assignment.membership.members.push_back(
        {node, format::derive_founding_incarnation(disk, group)});
  }
  return assignment;
}

Result<std::map<GroupId, Assignment>> place_partitions(const ClusterView& view,
                                                       const TopicDefinition& topic,
                                                       std::uint32_t partition_count) {
  const ClusterMetadata& metadata = view.get_metadata();
  TRY(check_node_count(metadata, topic.replica_count));
  const Layout base(view, topic.id, topic.replica_count);
  const std::size_t first_group_index = base.groups.size();
  const Topic* existing = metadata.find_topic(topic.id);
  const GroupId first_group{
      topic.id, existing == nullptr ? 0 : static_cast<std::uint32_t>(existing->partitions.size())};
  // The rack rule can leave the last pass uneven. Another starting node usually avoids that.
  const std::size_t attempt_count =
      std::clamp<std::size_t>(20'000 / (first_group_index + partition_count), 1, 16);
  Layout layout = base;
  std::size_t imbalance = SIZE_MAX;
  for (std::size_t origin = 0; origin < attempt_count && imbalance > 0; ++origin) {
    Layout candidate = base;
    add_groups(candidate, first_group, partition_count, topic.replica_count, origin);
    if (compute_imbalance(candidate) >= imbalance) continue;
    layout = std::move(candidate);
    imbalance = compute_imbalance(layout);
  }

  std::map<GroupId, Assignment> assignments;
  for (const Layout::Group& group : std::span(layout.groups).subspan(first_group_index)) {
    assignments[group.id] =
        make_founding_assignment(metadata, group.id, group.targets, topic.format_version);
  }
  TRY(check_founders(view, assignments));
  return assignments;
}

Result<> check_founders(const ClusterView& view, const std::map<GroupId, Assignment>& assignments) {
  for (const auto& [group, assignment] : assignments) {
    const auto count_nodes = [&](Liveness liveness) -> std::size_t {
      return std::ranges::count_if(assignment.target_nodes, [&](NodeId node) {
        return view.get_observation(node).liveness == liveness;
      });
    };
    if (count_nodes(Liveness::kUnknown) == 0 ||
        count_nodes(Liveness::kUp) >= assignment.membership.get_majority_size())
      continue;
    return make_error(
        ErrorCode::kUnavailable,
        "the nodes of partition={} have not registered with the new control primary yet",
        group.partition);
  }
  return {};
}

}  // namespace vrlog::control
