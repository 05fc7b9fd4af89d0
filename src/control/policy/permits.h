#pragma once

#include "control/policy/restart_safety.h"

namespace vrlog::control {

// Grants node a restart permit and returns an empty string, or returns why it must wait. See
// find_restart_blocker. target_build_id is empty for a drain, which a paused roll does not delay.
// Nor does it delay a rollback that starts during the pause.
std::string acquire_permit(ClusterView& view, NodeId node, const std::string& target_build_id,
                           const std::string& target_build_version = {});

// The polls of many nodes are seconds apart, and their order is random. With view.restart_waves, a
// waiting node therefore gets its permit when its wave is due. It finds that in the metadata, and
// claims it with acquire_permit.
void reserve_permits(ClusterView& view);
// Whether several nodes of a large cluster are being upgraded, so that their order matters.
bool needs_restart_waves(const ClusterView& view);
// Returns 0 without view.restart_waves.
std::size_t get_restart_wave(const ClusterView& view, NodeId node);

// For each heartbeat and permit request of the registered process of node. A successor can cause a
// mismatch before it registers, so only these show that the registered build has run during one.
void record_process_activity(ClusterView& view, NodeId node);

// Whether node has restarted onto build_id, and its groups have yet to compare state digests.
bool awaits_digests(const ClusterView& view, const NodeInfo& node, const std::string& build_id);
void release_permit(ClusterView& view, NodeId node);
// The same, but a drained node keeps the permit of its drain.
void release_upgrade_permit(ClusterView& view, NodeId node);
// Ends a drain. The permit stays if an upgrade holds it.
void release_drain_permit(ClusterView& view, NodeId node);

std::vector<NodeId> list_permit_holders(const ClusterMetadata& metadata);

// Ends permits that are used or expired, and reserves those for which nodes of a large cluster
// wait. Pauses a roll when another node fails, and resumes it when that node is back.
void advance_roll(ClusterView& view);

}  // namespace vrlog::control
