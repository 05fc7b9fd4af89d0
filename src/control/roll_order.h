#pragma once

#include <optional>
#include <string>

#include "control/metadata.h"

// What the metadata says about one node's part in a roll.
namespace vrlog::control {

// Accepts only one path component, so that no release leads out of a release directory.
Result<> check_release_name(const std::string& release);

// Returns nothing if node has no part in roll. A node's step is stored at its first report.
std::optional<RollStep> find_roll_step(const FleetRoll& roll, const NodeInfo& node);

// What the active roll expects of one process.
struct RollOrder {
  MetadataVersion roll_id;
  std::string release;
  bool is_roll_back = false;
  StepState state = StepState::kUnchecked;
  // The process has the build that passed the check, and follows the one that was told to upgrade.
  bool is_successor = false;

  bool operator==(const RollOrder&) const = default;
};

// Returns nothing unless metadata has the registration of process. Older metadata can have a roll
// that has ended since.
std::optional<RollOrder> find_roll_order(const ClusterMetadata& metadata, NodeId node,
                                         net::ProcessId process);

}  // namespace vrlog::control
