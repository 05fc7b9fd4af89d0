#pragma once

#include "control/policy/cluster_view.h"

// The model of disk space that every plan uses: creation, rebuild, decommission, move and
// rebalance. All sizes are in bytes.
namespace vrlog::control {

// What one replica of a group needs.
struct ReplicaDemand {
  std::uint64_t size = 0;
  // What the replica gains at its present append rate until retention limits it.
  std::uint64_t growth_size = 0;
  // An internal group has no segments, so it also fits on a disk that is nearly full.
  bool is_internal = false;

  // The space that plans set aside. It includes only the next part of a large growth: otherwise a
  // cluster that will need more disks in a month could not restore its redundancy today.
  std::uint64_t get_planned_size() const { return size + std::min(growth_size, size / 8); }
};

ReplicaDemand estimate_demand(const ClusterView& view, GroupId group);

struct NodeCapacity {
  // False below Feature::kDiskReports, and for a node that has not reported. Only is_full and
  // is_nearly_full are valid then.
  bool is_known = false;
  // Each applies to all disks of the node.
  bool is_full = false;
  bool is_nearly_full = false;
  std::int64_t total_size = 0;
  // The sum of DiskReport::reserved_size.
  std::int64_t reserved_size = 0;
  // The most that one disk can take.
  std::int64_t max_replica_size = 0;
  // What further copies may take. It excludes the reserve, the planned growth and the copies in
  // flight, and does not count on the removal of any replica. It can be negative.
  std::int64_t free_size = 0;
  // The same with all growth until retention.
  std::int64_t final_free_size = 0;
  // What the disks hold after the moves in flight and the planned growth.
  std::int64_t planned_used_size = 0;

  bool can_store(const ReplicaDemand& demand) const;
  bool can_store_until_retention(const ReplicaDemand& demand) const;
  // Accounts for a copy that a plan adds, or with a copy_count of -1 withdraws.
  void add_copies(const ReplicaDemand& demand, std::int64_t copy_count = 1);
};

// Takes time in proportion to the replicas of node.
NodeCapacity measure_capacity(const ClusterView& view, NodeId node);

// Returns whether node has no disk that takes a copy, without a visit of its replicas.
bool has_only_nearly_full_disks(const ClusterView& view, NodeId node);

// Returns the share of replicas for each of nodes, with a mean of 1. It follows the size of the
// node's disks. Sizes that are unknown, or all within a tenth of each other, count as equal.
std::vector<double> compute_node_weights(const ClusterView& view, const std::vector<NodeId>& nodes);

// Returns the nodes of new_targets that neither have nor are receiving a copy of the group.
std::vector<NodeId> list_receivers(const Assignment& assignment,
                                   const std::vector<NodeId>& new_targets);

// Returns kFailedPrecondition, with the figures, if a node of new_targets lacks space for group.
Result<> check_move_space(const ClusterView& view, GroupId group,
                          const std::vector<NodeId>& new_targets);

// Returns the space that the other nodes would lack to rebuild the replicas of lost_nodes. It
// ignores groups that have a replica on every other node, and assumes that replicas pack perfectly.
std::uint64_t estimate_loss_shortfall(const ClusterView& view,
                                      const std::map<NodeId, NodeCapacity>& capacities,
                                      const std::set<NodeId>& lost_nodes);

}  // namespace vrlog::control
