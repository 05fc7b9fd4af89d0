#pragma once

#include "base/time.h"
#include "control/metadata.h"
#include "format/entry.h"

// Chooses the view in which a partition resumes after a loss. See replica/host/min_leader_epoch.h.
namespace vrlog::node {

// known_epoch is the partition's highest leader epoch that this node knows, and version its format.
View choose_view_after_loss(LeaderEpoch known_epoch, FormatVersion version, WallTime now);
// Whether only a restore explains the distance from epoch to later_epoch.
bool has_skipped_epochs(LeaderEpoch epoch, LeaderEpoch later_epoch);

}  // namespace vrlog::node
