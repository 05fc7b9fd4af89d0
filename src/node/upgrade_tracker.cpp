#include "node/upgrade_tracker.h"

namespace vrlog::node {
namespace {

constexpr Duration kReturnTimeout = 30s;

}  // namespace

void UpgradeTracker::record_permits(const control::ClusterMetadata& metadata, MonotonicTime now) {
  std::erase_if(periods_, [&](const auto& entry) { return entry.second.end_time < now; });
  for (auto& [id, period] : periods_) {
    if (period.release_time > now) period = {now, now + kReturnTimeout};
  }
  for (const NodeId id : metadata.node_summary.permit_holders) {
    if (metadata.find_node(id)->has_upgrade_permit()) periods_[id] = {};
  }
  std::erase_if(periods_, [&](const auto& entry) {
    const control::NodeInfo* node = metadata.find_node(entry.first);
    return node == nullptr || !node->can_lead();
  });
}

void UpgradeTracker::record_leadership_loss(NodeId node, MonotonicTime now) {
  const auto period = periods_.find(node);
  if (period != periods_.end() && period->second.release_time <= now) periods_.erase(period);
}

bool UpgradeTracker::is_upgrading(const ClusterView& view, NodeId node, MonotonicTime now) const {
  const auto period = periods_.find(node);
  if (period == periods_.end() || period->second.end_time <= now) return false;
  // A takeover resets the connections of peers, but a later reset means that the node has exited.
  const auto reset = view.reset_times.find(node);
  return reset == view.reset_times.end() || reset->second <= period->second.release_time;
}

bool UpgradeTracker::has_period_ended(MonotonicTime time, MonotonicTime now) const {
  return std::ranges::any_of(periods_, [=](const auto& entry) {
    return time < entry.second.end_time && entry.second.end_time <= now;
  });
}

}  // namespace vrlog::node
