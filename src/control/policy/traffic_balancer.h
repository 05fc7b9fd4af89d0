#pragma once

#include "control/policy/balance_pass.h"
#include "control/policy/layout.h"

// Traffic is in bytes a second, and nodes are indexes into the ring.
namespace vrlog::control {

// Sets Layout::Group::traffic from the reports of the nodes. The groups that a primary does not
// list share the rest of its traffic equally.
void measure_traffic(const ClusterView& view, Layout& layout);

// The traffic of the groups whose preferred primary each node is.
class TrafficLoads {
 public:
  explicit TrafficLoads(const Layout& layout);

  double get_load(std::size_t node) const { return loads_[node]; }
  double get_mean_load() const { return mean_load_; }
  // balance_traffic relieves a node above this load.
  double get_max_load() const;
  // Whether node may gain added_traffic, which can be negative, for the sake of another goal.
  bool can_add_traffic(const BalancePass& pass, std::size_t node, double added_traffic) const;
  // Makes sink, which is a target of group, its preferred primary. Both primaries are in the ring.
  void set_primary(Layout::Group& group, NodeId sink);

 private:
  const Layout& layout_;
  std::vector<double> loads_;
  double mean_load_ = 0;
};

// Takes primaries off the nodes with much more than the mean traffic. It copies no replica.
void balance_traffic(Layout& layout, BalancePass& pass);

}  // namespace vrlog::control
