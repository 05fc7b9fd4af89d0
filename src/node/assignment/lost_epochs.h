#pragma once

#include <set>

#include "base/time.h"
#include "control/metadata.h"
#include "format/entry.h"

// A consumer detects a truncation only if the records after it have a leader epoch above every lost
// one. A partition that resumes after a loss therefore starts in a view with a high number, which
// is the minimum of its leader epoch. Each member stores a view before it votes, so the minimum
// survives restarts, and applies to whichever member becomes the primary.
namespace vrlog::node {

// known_epoch is the partition's highest leader epoch that this node knows, and version its format.
View choose_view_after_loss(LeaderEpoch known_epoch, FormatVersion version, WallTime now);
LeaderEpoch derive_min_leader_epoch(View view);
// Returns the members whose release would serve in such a view without raising the leader epoch.
std::set<NodeId> list_members_without_epoch_skip(const control::ClusterMetadata& metadata,
                                                 const format::Membership& membership);
// Whether only a restore explains the distance from epoch to later_epoch.
bool has_skipped_epochs(LeaderEpoch epoch, LeaderEpoch later_epoch);

}  // namespace vrlog::node
