#pragma once

#include "control/stored_types.h"

// Detects a restore of one volume of a node, whatever happened to its other volumes and its DiskId.
// See journal/design/volume-positions.md.
namespace vrlog::control {

// Returns an empty string if nothing shows that one of volumes, which process_id reports, has lost
// writes.
std::string describe_volume_rollback(const WalWitness& witness, net::ProcessId process_id,
                                     const std::vector<VolumeReport>& volumes);

// Replaces the entries of volumes, and keeps those of the most recently used absent volumes.
void record_volumes(WalWitness& witness, net::ProcessId process_id,
                    const std::vector<VolumeReport>& volumes);

}  // namespace vrlog::control
