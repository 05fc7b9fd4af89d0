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

// The operation of an AdminRequest that makes a node copy the caller's metadata of base_version.
inline constexpr std::string_view kAdoptOperation = "node.adopt_metadata";

// Gives the control members the metadata that their group has committed. They convert the group to
// its format version only then, and a primary that awaits a recovery has no sessions.
void publish_to_control_nodes(AgentContext& context, MetadataCache& cache,
                              const ClusterMetadata& committed);
// Does nothing if the metadata of source belongs to another history.
void adopt_metadata(AgentContext& context, MetadataCache& cache, NodeId source,
                    MetadataVersion version);

// Returns the refusal of a request from a caller that cannot read the cluster's format version.
Failure make_incompatibility_failure(NodeId caller, const RequestBody& request);

// Implements Agent::check_control_nodes. A control replica learns of a later membership only from
// its node's metadata, which no control primary updates while the group waits for that replica.
void check_control_nodes(AgentContext& context, MetadataCache& cache, const Contacts& contacts,
                         const std::vector<NodeId>& unregistered_nodes,
                         Function<void(Result<>)> on_done);

}  // namespace vrlog::control
