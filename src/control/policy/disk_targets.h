#pragma once

#include <cmath>

#include "control/policy/balance_pass.h"
#include "control/policy/layout.h"

namespace vrlog::control {

// The range of Layout::Node::stored_size in which each node's disks are neither nearly full nor
// much fuller or emptier than the mean. Nodes are indexes into the ring, and sizes are in bytes.
class DiskTargets {
 public:
  DiskTargets(const Layout& layout, BalancePass::Mode mode);

  // Returns how far node is above its range. It is negative for a node below its range.
  double get_excess(std::size_t node) const { return get_excess(node, 0); }
  // Orders the nodes from the emptiest to the fullest.
  std::pair<double, double> get_pressure(std::size_t node) const;
  // Positive if a move of size bytes brings the two nodes closer to their ranges.
  double get_gain(std::size_t source, std::size_t sink, double size) const;
  // Whether the nodes differ by enough that a move for the sake of their disks is worth its copy,
  // and that no small change of sizes can cause the opposite move.
  bool is_worth_copy(std::size_t source, std::size_t sink, double size) const;
  // Whether a move for the sake of the replica counts may be made. An automatic one must go to the
  // emptier node, or else it would use up the margin that keeps the next check from firing.
  bool allows_count_move(std::size_t source, std::size_t sink, double size) const;

 private:
  struct Target {
    double min_size = -HUGE_VAL;
    double max_size = HUGE_VAL;
    // With more, the node is nearly full.
    double size_limit = HUGE_VAL;
    // What the disks hold beside stored_size.
    double other_size = 0;
    double total_size = 1;
  };

  double get_excess(std::size_t node, double added_size) const;
  // Returns by how much the used fraction of source exceeds that of sink after a move of size.
  double get_use_gap(std::size_t source, std::size_t sink, double size) const;

  const Layout& layout_;
  BalancePass::Mode mode_;
  std::vector<Target> targets_;
};

}  // namespace vrlog::control
