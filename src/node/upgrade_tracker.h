#pragma once

#include "node/cluster_view.h"

namespace vrlog::node {

// Follows each node from the permit of its `node upgrade` until its primaries have had the time to
// return.
class UpgradeTracker {
 public:
  // Follows each change of the metadata.
  void record_permits(const control::ClusterMetadata& metadata, MonotonicTime now);
  // A node that loses a primary after its upgrade has another reason for that.
  void record_leadership_loss(NodeId node, MonotonicTime now);
  bool is_upgrading(const ClusterView& view, NodeId node, MonotonicTime now) const;
  // Whether the period of any node has ended after time.
  bool has_period_ended(MonotonicTime time, MonotonicTime now) const;

 private:
  // Both are max() while the node has its permit.
  struct Period {
    MonotonicTime release_time = MonotonicTime::max();
    MonotonicTime end_time = MonotonicTime::max();
  };

  std::map<NodeId, Period> periods_;
};

}  // namespace vrlog::node
