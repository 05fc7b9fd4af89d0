#pragma once

#include "control/messages.h"
#include "control/policy/cluster_view.h"
#include "control/stored_types.h"

namespace vrlog::control {

// Returns why the process may not register: it is decommissioned, cannot read the cluster's
// formats, or has a disk that is retired or behind witness, which may be null.
std::optional<SessionEnd> find_refusal(ClusterView& view, const Register& request,
                                       const WalWitness* witness);

// Records node, unless this process is already registered.
void register_process(ClusterView& view, const NodeRegistration& node);

// Records each reported membership that is newer than its group's assignment.
void record_memberships(ClusterView& view, const std::vector<GroupReport>& reports);

}  // namespace vrlog::control
