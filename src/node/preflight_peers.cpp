#include "node/preflight_peers.h"

#include <algorithm>
#include <ranges>

namespace vrlog::node {

std::vector<io::Address> select_preflight_peers(const ClusterView& view, NodeId own_node,
                                                const std::string& own_build_id,
                                                const std::vector<NodeId>& connected_nodes) {
  std::vector<NodeId> candidates = connected_nodes;
  const auto node_ids = std::views::keys(view.metadata->nodes);
  std::ranges::rotate_copy(node_ids, std::ranges::upper_bound(node_ids, own_node),
                           std::back_inserter(candidates));
  std::set build_ids{own_build_id};
  std::vector<io::Address> addresses;
  for (const NodeId id : candidates) {
    const control::NodeInfo& node = *view.metadata->find_node(id);
    if (node.state != control::NodeState::kDecommissioned && !view.down_nodes.contains(id) &&
        build_ids.insert(node.build_id).second) {
      addresses.push_back(node.peer_address);
    }
  }
  return addresses;
}

}  // namespace vrlog::node
