#pragma once

#include <map>

#include "base/ids.h"
#include "base/permit_pool.h"
#include "base/time.h"

namespace vrlog::replica {

// Counts the groups of a shard in which a peer that has just connected still catches up or computes
// a digest. That work saturates the peer, so its primaries return afterwards. See
// journal/design/dense-rolls.md.
class RejoinTracker {
 public:
  // From deadline on, no group counts for node.
  void start_rejoin(NodeId node, MonotonicTime deadline) { rejoins_[node].deadline = deadline; }

  // A group counts for as long as the result exists. It is null unless node is rejoining.
  Permit track_group(NodeId node, MonotonicTime now) const {
    const PermitPool* groups = find_groups(node, now);
    return groups != nullptr ? groups->acquire_permit(SIZE_MAX) : nullptr;
  }

  bool has_pending_groups(NodeId node, MonotonicTime now) const {
    const PermitPool* groups = find_groups(node, now);
    return groups != nullptr && groups->get_permit_count() > 0;
  }

 private:
  struct Rejoin {
    MonotonicTime deadline;
    PermitPool groups;
  };

  const PermitPool* find_groups(NodeId node, MonotonicTime now) const {
    const auto found = rejoins_.find(node);
    return found != rejoins_.end() && now < found->second.deadline ? &found->second.groups
                                                                   : nullptr;
  }

  std::map<NodeId, Rejoin> rejoins_;
};

}  // namespace vrlog::replica
