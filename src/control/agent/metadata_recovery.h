#pragma once

#include "control/agent/context.h"

namespace vrlog::control {

// Runs `cluster.recover_metadata`: sends this node's metadata to the control primary. That primary
// holds no session, so every control node in contacts is asked.
void offer_metadata(AgentContext& context, const ClusterMetadata& metadata,
                    const Contacts& contacts, const nlohmann::json& arguments,
                    Agent::AdminCallback on_done);

}  // namespace vrlog::control
