#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "control/policy/cluster_view.h"

namespace vrlog::control {

// What one node still has to copy from its peers, in a refill or for moves.
struct TransferProgress {
  std::uint64_t remaining_size = 0;
  std::uint64_t bytes_per_second = 0;

  // Returns nothing while the node copies nothing.
  std::optional<Duration> estimate_remaining_time() const;
};

// Whether node reports state transfers. Below format 8 it reports none.
bool is_transferring(const ClusterView& view, NodeId node);

// It visits the groups of node, and counts each in which node is not in sync as one to copy.
TransferProgress get_transfer_progress(const ClusterView& view, NodeId node);

// Returns when the last of nodes finishes. One that has not started copies at the mean rate of the
// others. Returns nothing if none copies.
std::optional<Duration> estimate_longest_transfer(const std::map<NodeId, TransferProgress>& nodes);

}  // namespace vrlog::control
