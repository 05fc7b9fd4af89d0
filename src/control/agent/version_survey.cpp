#include "control/agent/version_survey.h"

namespace vrlog::control {
namespace {

// Each node costs a connection. Any other node reports its version when it registers.
constexpr std::size_t kMaxNodeCount = 64;

}  // namespace

VersionSurvey::VersionSurvey(AgentContext& context, const ClusterMetadata& metadata,
                             Function<void(NodeVersions)> on_done)
    : on_done_(std::move(on_done)) {
  std::set<NodeId> nodes{context.get_node_id()};
  for (const auto& [id, node] : metadata.nodes) {
    if (nodes.size() < kMaxNodeCount && node->state != NodeState::kDecommissioned) nodes.insert(id);
  }
  pending_count_ = nodes.size();
  for (const NodeId node : nodes) {
    context.transport.call_node<DiscoverReply>(
        node, DiscoverRequest{.node = context.options.node},
        context.options.control.session_timeout / 4,
        lifetime_.guard_callback([this, node](const Result<DiscoverReply>& reply) {
          if (reply) versions_[node] = reply->contacts.version;
          if (--pending_count_ == 0) on_done_(std::move(versions_));
        }));
  }
}

}  // namespace vrlog::control
