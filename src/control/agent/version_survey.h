#pragma once

#include "control/agent/context.h"

namespace vrlog::control {

using NodeVersions = std::map<NodeId, MetadataVersion>;

// Asks nodes for the highest metadata version that they know. Destroying it cancels the callback.
class VersionSurvey {
 public:
  // on_done receives the answers that arrived in time. It never runs inside this call.
  VersionSurvey(AgentContext& context, const ClusterMetadata& metadata,
                Function<void(NodeVersions)> on_done);

 private:
  NodeVersions versions_;
  std::size_t pending_count_ = 0;
  Function<void(NodeVersions)> on_done_;
  Lifetime lifetime_;
};

}  // namespace vrlog::control
