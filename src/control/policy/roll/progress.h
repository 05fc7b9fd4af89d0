#pragma once

#include <set>
#include <string>

#include "base/ids.h"
#include "base/time.h"
#include "control/metadata_version.h"

namespace vrlog::control {

// What a control primary knows about the active FleetRoll beyond the metadata.
struct RollProgress {
  MetadataVersion roll_id;
  MonotonicTime step_time;
  // The roll's clock, of which FleetRoll::elapsed_ms is an occasional copy.
  Duration elapsed{};
  std::string waiting_for;

  // Nodes that could not restart at their turn. They follow the others.
  std::set<NodeId> postponed_nodes;
  // How long the next node has been unable to restart while no other was upgrading.
  Duration blocked_duration{};

  MonotonicTime comparison_time;
  // The consecutive comparisons in which the upgraded nodes have served worse.
  std::uint32_t regression_count = 0;

  // For the estimate of the remaining time: the upgrades that this primary has started, and the
  // time during which any was running.
  std::size_t started_count = 0;
  Duration busy_duration{};
};

}  // namespace vrlog::control
