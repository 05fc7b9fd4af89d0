#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/policy/capacity.h"

namespace vrlog::control {

// A working copy of the targets of some groups, over the nodes that can take replicas.
//
// The nodes form a ring in which neighbours are in different racks. Groups are placed on
// neighbours, so the number of peers of a node does not grow with the cluster.
class Layout {
 public:
  struct Node {
    NodeId id;
    std::size_t rack_index = 0;
    // See compute_node_weights. It is 1 for an internal topic.
    double weight = 1;
    // Includes the copies that set_targets has added.
    NodeCapacity capacity;
    // The planned sizes of groups.
    std::uint64_t stored_size = 0;
    // Indexes into groups.
    std::vector<std::size_t> groups;
    absl::flat_hash_map<TopicId, std::size_t> topic_counts;

    std::size_t count_replicas(TopicId topic) const {
      const auto found = topic_counts.find(topic);
      return found == topic_counts.end() ? 0 : found->second;
    }
  };

  struct Group {
    GroupId id;
    ReplicaDemand demand;
    // Null for a new group. It is valid until the metadata changes.
    const Assignment* assignment = nullptr;
    // May name nodes that are not in the ring.
    std::vector<NodeId> targets;
    // See measure_traffic.
    double traffic = 0;
    // The balancers keep its targets, and their order.
    bool is_fixed = false;

    bool needs_copy(NodeId node) const {
      return assignment == nullptr || !assignment->includes_node(node);
    }
  };

  // The ring holds the data nodes that are not down. A layout for new groups, which has a
  // required_replica_count, also omits those without space, and then has as many of the omitted
  // ones as it needs for enough nodes in enough racks.
  // User topics are balanced together and each internal topic by itself; the layout holds the
  // groups that are balanced with topic.
  Layout(const ClusterView& view, TopicId topic, std::size_t required_replica_count = 0);

  std::optional<std::size_t> find_ring_index(NodeId node) const;
  std::size_t get_rack_index(NodeId node) const { return rack_indexes_.at(node); }
  std::size_t count_in_rack(const std::vector<NodeId>& targets, std::size_t rack_index) const;
  // Returns the lowest limit on replicas in one rack with which the ring can hold replica_count.
  std::size_t get_rack_limit(std::size_t replica_count) const;

  // Returns the index of an existing group. It appends a sealed one, which the layout lacks.
  std::size_t find_or_add_group(const ClusterView& view, GroupId group);
  bool can_store(std::size_t group_index, const Node& node) const {
    const Group& group = groups[group_index];
    return !group.needs_copy(node.id) || node.capacity.can_store(group.demand);
  }
  void set_targets(std::size_t group_index, std::vector<NodeId> targets);
  // Returns the best node with space for the group to add to targets: by rack, absence from
  // avoided_nodes, space until retention, replicas in all and of the topic, bytes, and distance in
  // the ring.
  std::optional<NodeId> choose_additional_node(std::size_t group_index,
                                               const std::vector<NodeId>& targets,
                                               const std::set<NodeId>& avoided_nodes = {}) const;

  std::vector<Node> ring;
  // Ordered by ID, except for those that the caller appends.
  std::vector<Group> groups;

 private:
  void add_group(const ClusterView& view, GroupId group, const Assignment& assignment);

  std::size_t ordered_group_count_ = 0;
  absl::flat_hash_map<NodeId, std::size_t> ring_indexes_;
  absl::flat_hash_map<NodeId, std::size_t> rack_indexes_;
  // The number of ring nodes in each rack.
  std::vector<std::size_t> rack_sizes_;
};

// Returns the number of different racks of nodes.
std::size_t count_racks(const ClusterMetadata& metadata, const std::vector<NodeId>& nodes);

std::vector<NodeId> list_active_nodes(const ClusterMetadata& metadata);

// Returns the control nodes of a large cluster, which get no other replica: their restarts and
// failovers cause work for each node of the cluster, and that would delay appends.
std::vector<NodeId> list_dedicated_nodes(const ClusterMetadata& metadata);

// Returns the active nodes that are not dedicated.
std::vector<NodeId> list_data_nodes(const ClusterMetadata& metadata);

}  // namespace vrlog::control
