#pragma once

#include "control/agent/metadata_cache.h"

namespace vrlog::control {

// Runs `cluster.recover_metadata`: sends this node's metadata to the control primary. That primary
// holds no session, so every control node in contacts is asked.
void offer_metadata(AgentContext& context, const ClusterMetadata& metadata,
                    const Contacts& contacts, const nlohmann::json& arguments,
                    Agent::AdminCallback on_done);

// The operation of an AdminRequest for a node's metadata, if that has base_version or a later one.
inline constexpr std::string_view kSnapshotOperation = "node.report_metadata";

// The snapshot takes the field founding_snapshot, which every format version has.
DiscoverReply make_snapshot_reply(const ClusterMetadata& metadata, const AdminRequest& request);

// Implements Agent::check_control_nodes. A control replica learns of a later membership only from
// its node's metadata, which no control primary updates while the group waits for that replica.
void check_control_nodes(AgentContext& context, MetadataCache& cache, const Contacts& contacts,
                         const std::vector<NodeId>& unregistered_nodes,
                         Function<void(Result<>)> on_done);

}  // namespace vrlog::control
