#pragma once

#include <span>

#include "control/policy/roll/participants.h"

// The checks that stop a roll of a defective release.
namespace vrlog::control {

// Pauses roll if an upgrade has failed, an upgraded node has crashed, digests differ, or the
// upgraded nodes serve worse. Returns why no node may start while a verdict is open, or an empty
// string. It can change the steps of participants.
std::string check_roll_gates(ClusterView& view, const FleetRoll& roll,
                             std::span<const Participant> participants);

// Updates whether a restart of an upgraded node is expected. Call it before node takes the
// registration of process, which can be its current one.
void update_restart_expectation(const ClusterView& view, NodeInfo& node, net::ProcessId process);

struct UpgradedSample {
  NodeId node;
  ServiceSample current;
  ServiceSample baseline;
};

// Returns how most of the upgraded nodes that have clients are clearly worse than both their own
// baseline and the median of the others, or an empty string.
std::string find_service_regression(std::span<const UpgradedSample> upgraded,
                                    std::span<const ServiceSample> others);

}  // namespace vrlog::control
