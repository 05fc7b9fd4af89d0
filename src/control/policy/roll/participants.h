#pragma once

#include <memory>
#include <string>
#include <vector>

#include "control/policy/cluster_view.h"

// Access to the replicated state of a roll, for the other files of this directory.
namespace vrlog::control {

// A node that has a part in a roll. It remains valid after a change of the metadata.
struct Participant {
  std::shared_ptr<const NodeInfo> node;
  RollStep step;

  // The permit outlasts the takeover until the node's groups have compared digests.
  bool is_in_progress() const {
    return step.state == StepState::kUpgrading ||
           (step.state == StepState::kUpgraded && node->has_upgrade_permit());
  }
  bool is_finished() const {
    return step.state == StepState::kUpgraded && !node->has_upgrade_permit();
  }
};

// In the order of their IDs.
std::vector<Participant> list_participants(const ClusterMetadata& metadata, const FleetRoll& roll);

// Returns a copy of the roll, or nothing if none is active.
std::optional<FleetRoll> find_active_roll(const ClusterMetadata& metadata);

// Each does nothing if the metadata already has the value.
void store_roll(ClusterView& view, const FleetRoll& roll);
void store_step(ClusterView& view, NodeId node, const RollStep& step);

// Pauses the active roll, and every `node upgrade`, until `upgrade resume` or `upgrade abort`.
void pause_roll(ClusterView& view, const std::string& reason);

// Returns "node 3" or "nodes 3, 4 and 5", with at most ten IDs.
std::string format_nodes(const std::vector<NodeId>& nodes);

}  // namespace vrlog::control
