#include "node/freshness/epoch_survey.h"

#include "control/primary/state_machine.h"

namespace vrlog::node {
namespace {

std::vector<NodeId> list_possible_members(const control::ClusterMetadata& metadata, GroupId group) {
  const control::Assignment& assignment = *metadata.find_assignment(group);
  if (group != kControlGroup && !assignment.has_abandoned_move) return assignment.target_nodes;
  // The metadata does not keep the targets of an abandoned move, and is as old as the control
  // group's disk.
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : metadata.nodes) {
    if (node->state != control::NodeState::kDecommissioned) nodes.push_back(id);
  }
  return nodes;
}

}  // namespace

bool EpochSurvey::poll_nodes(replica::ReplicaCaller& caller,
                             const control::ClusterMetadata& metadata,
                             const vsr::Replica& protocol) {
  const format::DurableState& state = protocol.get_durable_state();
  awaited_nodes_.clear();
  for (const NodeId node : list_possible_members(metadata, state.group)) {
    if (node == state.identity.node || protocol.has_reported_since_boot(node) ||
        nodes_without_replica_.contains(node)) {
      continue;
    }
    awaited_nodes_.push_back(node);
    if (!pending_nodes_.insert(node).second) continue;
    caller.check_absence(node, state.group, lifetime_.guard_callback([this, node](bool is_absent) {
      pending_nodes_.erase(node);
      if (is_absent) nodes_without_replica_.insert(node);
    }));
  }
  return awaited_nodes_.empty();
}

bool EpochSurvey::poll_seeds(net::PeerNetwork& network, const control::ClusterMetadata& metadata,
                             const std::vector<io::Address>& seeds) {
  if (seeds.size() <= list_possible_members(metadata, kControlGroup).size()) return true;
  for (const auto& [id, node] : metadata.nodes) seed_nodes_.emplace(node->peer_address, id);
  bool is_complete = true;
  for (const io::Address& seed : seeds) {
    if (const auto found = seed_nodes_.find(seed); found != seed_nodes_.end()) {
      is_complete &= found->second == NodeId{} || metadata.nodes.contains(found->second);
      continue;
    }
    is_complete = false;
    if (!pending_seeds_.insert(seed).second) continue;
    network.probe_address(
        seed, lifetime_.guard_callback([this, seed](const Result<net::PeerIdentity>& peer) {
          pending_seeds_.erase(seed);
          if (peer) seed_nodes_[seed] = peer->cluster_id == ClusterId{} ? NodeId{} : peer->node_id;
        }));
  }
  return is_complete;
}

const control::ClusterMetadata& EpochSurvey::replay_metadata(const vsr::StateMachine& machine,
                                                             const vsr::Replica& protocol) {
  if (replayed_metadata_) return *replayed_metadata_;
  control::ControlState state;
  // The replica itself stops the node at a command that fails.
  const auto apply_command = [&](const Buffer& body, FormatVersion version) {
    if (auto command = format::decode_value<control::Command>(body, version))
      std::ignore = state.apply_command(*std::move(command));
  };
  const FormatVersion version = protocol.get_applied_state().format_version;
  apply_command(machine.save_snapshot(version), version);
  Op op = protocol.get_applied_id().op;
  while (const format::Entry* entry = protocol.find_entry(++op)) {
    if (entry->kind == format::EntryKind::kCommand) apply_command(entry->body, entry->version);
  }
  return replayed_metadata_.emplace(state.get_metadata());
}

}  // namespace vrlog::node
