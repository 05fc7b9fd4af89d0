#pragma once

#include <span>

#include "control/policy/roll/participants.h"

// Which node of a roll starts when.
namespace vrlog::control {

// Returns how long the canary of a roll of that duration runs alone by default.
Duration get_default_soak(Duration duration);

// Advances the roll's clock by interval, unless a node has been due for too long already.
void advance_roll_clock(RollProgress& progress, const FleetRoll& roll, Duration interval);

// Tells the nodes that are due to upgrade, and schedules the next one in roll. Returns what the
// roll waits for. interval is the time since the last call.
std::string start_due_nodes(ClusterView& view, FleetRoll& roll,
                            std::span<const Participant> participants, Duration interval);

// Excludes pauses. Returns nothing if only nodes that are down or lack the release remain.
std::optional<Duration> estimate_remaining_time(const ClusterView& view, const FleetRoll& roll,
                                                std::span<const Participant> participants);

}  // namespace vrlog::control
