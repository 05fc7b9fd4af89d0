#include "node/preflight_peers.h"

#include <gtest/gtest.h>

namespace vrlog::node {
namespace {

using Ports = std::vector<std::uint16_t>;

// Each character of builds is the build ID of one node, whose peer port is its ID. A node with the
// build ID "x" is decommissioned.
ClusterView make_view(std::string_view builds) {
  const auto metadata = std::make_shared<control::ClusterMetadata>();
  std::uint16_t id = 0;
  for (const char build : builds) {
    const auto node = std::make_shared<control::NodeInfo>();
    node->id = NodeId{++id};
    node->peer_address = {"host", id};
    node->build_id = build;
    if (build == 'x') node->state = control::NodeState::kDecommissioned;
    metadata->nodes.set_value(node->id, node);
  }
  return {.metadata = metadata};
}

Ports select_ports(const ClusterView& view, NodeId own_node,
                   const std::vector<NodeId>& connected_nodes = {}) {
  Ports ports;
  for (const io::Address& address : select_preflight_peers(view, own_node, "a", connected_nodes))
    ports.push_back(address.port);
  return ports;
}

TEST(PreflightPeers, SelectsTheNextNodeOfEachOtherBuild) {
  const ClusterView view = make_view("bcabbab");
  EXPECT_EQ(select_ports(view, NodeId{3}), (Ports{4, 2}));
  EXPECT_EQ(select_ports(view, NodeId{6}), (Ports{7, 2}));
}

TEST(PreflightPeers, PrefersConnectedNodes) {
  EXPECT_EQ(select_ports(make_view("bcabbab"), NodeId{3}, {NodeId{6}, NodeId{7}}), (Ports{7, 2}));
}

TEST(PreflightPeers, SkipsDownAndDecommissionedNodes) {
  ClusterView view = make_view("axbbc");
  view.down_nodes = {NodeId{3}, NodeId{5}};
  EXPECT_EQ(select_ports(view, NodeId{1}), Ports{4});
}

}  // namespace
}  // namespace vrlog::node
