#pragma once

#include "control/policy/cluster_view.h"

// The roll of `vrlog upgrade start`. It only decides which node asks for a restart permit when. The
// permits keep each group's majority. See docs/internals/control-plane.md.
namespace vrlog::control {

struct RollRequest {
  std::string release;
  // Zero means as fast as is safe.
  Duration duration{};
  std::optional<Duration> soak;
};

// Succeeds without a change if the active roll is that of request.
Result<> start_fleet_roll(ClusterView& view, const RollRequest& request);
// Ends the active roll and its own pause. A roll-back then returns the nodes of the latest roll.
Result<> abort_fleet_roll(ClusterView& view, bool should_roll_back);

// What a node has found out about the binary of a roll, or about its own process.
struct StepReport {
  MetadataVersion roll_id;
  // Empty if the preflight has passed.
  std::string problem;
  std::string build_id;
  // The process runs that binary.
  bool is_running = false;
  // The process has received a signal to stop. The other fields are then unused.
  bool is_stopping = false;
};

// Ignores a report that is not for the active roll.
void record_step_report(ClusterView& view, NodeId node, const StepReport& report);

// Call it periodically, once the liveness of every node is known. It visits each node, and the
// groups of only those that are about to start.
void advance_fleet_roll(ClusterView& view);

}  // namespace vrlog::control
