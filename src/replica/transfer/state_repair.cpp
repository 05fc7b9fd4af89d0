#include "replica/transfer/state_repair.h"

namespace vrlog::replica {

bool StateRepair::is_pending() const {
  const auto digests = has_other_build_ ? protocol_.compare_digests() : std::nullopt;
  return digests && !digests->mismatching_nodes.empty();
}

void StateRepair::review_digests() {
  if (!has_other_build_ || is_calling_) return;
  const std::optional<vsr::DigestComparison> digests = protocol_.compare_digests();
  if (!digests) return;
  const std::vector<NodeId>& nodes = digests->mismatching_nodes;
  if (nodes.empty()) {
    has_other_build_ = !digests->pending_nodes.empty();
    return;
  }
  is_calling_ = true;
  const NodeId node = nodes[call_count_++ % nodes.size()];
  context_.caller.call_replica(
      node, protocol_.get_durable_state().group, DescribeReplica{},
      lifetime_.guard_callback([this, node](const Result<DescribeReplica::Reply>& reply) {
        is_calling_ = false;
        if (has_other_build_ && reply && is_own_build(reply->origin)) on_donor_(node);
      }));
}

}  // namespace vrlog::replica
