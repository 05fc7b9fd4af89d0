#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/policy/cluster_view.h"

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
    std::uint64_t stored_size = 0;
    // Indexes into groups.
    std::vector<std::size_t> groups;
  };

  struct Group {
    GroupId id;
    std::uint64_t stored_size = 0;
    // May name nodes that are not in the ring.
    std::vector<NodeId> targets;
  };

  // The ring holds the data nodes that are neither down nor full. If those are too few, or in too
  // few racks, for required_replica_count, it holds all data nodes.
  // User topics are balanced together and each internal topic by itself; the layout holds the
  // groups that are balanced with topic.
  Layout(const ClusterView& view, TopicId topic, std::size_t required_replica_count = 0);

  std::optional<std::size_t> find_ring_index(NodeId node) const;
  std::size_t get_rack_index(NodeId node) const { return rack_indexes_.at(node); }
  std::size_t count_in_rack(const std::vector<NodeId>& targets, std::size_t rack_index) const;
  // Returns the lowest limit on replicas in one rack with which the ring can hold replica_count.
  std::size_t get_rack_limit(std::size_t replica_count) const;

  void set_targets(std::size_t group_index, std::vector<NodeId> targets);
  // Returns the best node to add to targets: by rack, absence from avoided_nodes, replica count,
  // bytes, and distance in the ring.
  std::optional<NodeId> choose_additional_node(const std::vector<NodeId>& targets,
                                               const std::set<NodeId>& avoided_nodes = {}) const;
  // Reorders the targets of the groups from first_group_index on, to even out first their own
  // primaries and then those of all groups.
  void balance_primaries(std::size_t first_group_index);

  std::vector<Node> ring;
  // Ordered by ID, except for those that the caller appends.
  std::vector<Group> groups;

 private:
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
