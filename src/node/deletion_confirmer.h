#pragma once

#include "control/agent.h"
#include "node/shard_set.h"

namespace vrlog::node {

// Tells the control primary that this node's replicas of deleted topics serve no client. A deleted
// name can be reused only after that (control/policy/topic_fencing.h). The same call confirms the
// promotion or demotion of a mirror target.
class DeletionConfirmer {
 public:
  DeletionConfirmer(NodeId node_id, const ShardSet& shards) : node_id_(node_id), shards_(shards) {}

  // Call it after the agent's metadata was posted to the shards, and periodically.
  void confirm_deletions(control::Agent& agent);

 private:
  NodeId node_id_;
  const ShardSet& shards_;
  // Whether a deleted topic of checked_version_ waits for this node.
  bool is_awaited_ = false;
  control::MetadataVersion checked_version_;
  bool is_call_pending_ = false;
  Lifetime lifetime_;
};

}  // namespace vrlog::node
