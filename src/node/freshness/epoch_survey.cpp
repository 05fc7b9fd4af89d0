#include "node/freshness/epoch_survey.h"

namespace vrlog::node {
namespace {

std::vector<NodeId> list_possible_members(const control::ClusterMetadata& metadata, GroupId group) {
  const control::Assignment& assignment = *metadata.find_assignment(group);
  if (!assignment.has_abandoned_move) return assignment.target_nodes;
  // The metadata does not keep the targets of an abandoned move.
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : metadata.nodes) {
    if (node->state != control::NodeState::kDecommissioned) nodes.push_back(id);
  }
  return nodes;
}

}  // namespace

bool EpochSurvey::poll_nodes(ReplicaCaller& caller, const control::ClusterMetadata& metadata,
                             const vsr::Replica& protocol) {
  const format::DurableState& state = protocol.get_durable_state();
  bool is_complete = true;
  for (const NodeId node : list_possible_members(metadata, state.group)) {
    if (node == state.identity.node || protocol.has_reported_since_boot(node) ||
        nodes_without_replica_.contains(node)) {
      continue;
    }
    is_complete = false;
    if (!pending_nodes_.insert(node).second) continue;
    caller.check_absence(node, state.group, lifetime_.guard_callback([this, node](bool is_absent) {
      pending_nodes_.erase(node);
      if (is_absent) nodes_without_replica_.insert(node);
    }));
  }
  return is_complete;
}

}  // namespace vrlog::node
