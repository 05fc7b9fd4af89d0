#include "node/silence_detector.h"

namespace vrlog::node {
namespace {

// Covers a failover of the control group and two of its session timeouts.
constexpr Duration kControlReportTimeout = 10s;
constexpr Duration kStoppedNodeProbeInterval = 1s;
// One reporter may have lost only its own link.
constexpr std::size_t kRequiredReporterCount = 2;

}  // namespace

void SilenceDetector::record_notice(SilenceNotice notice) {
  if (notice.node == local_node_) return;
  std::set<NodeId>& reporters = suspects_[notice.node].reporters;
  if (reporters.size() == kRequiredReporterCount || !reporters.insert(notice.reporter).second)
    return;
  suspects_[notice.node].age = {};
  if (on_notice_) on_notice_(notice);
}

void SilenceDetector::retain_nodes(const std::set<NodeId>& nodes) {
  absl::erase_if(peers_, [&](const auto& peer) { return !nodes.contains(peer.first); });
  absl::erase_if(suspects_, [&](const auto& suspect) {
    return !nodes.contains(suspect.first) && suspect.second.age > kControlReportTimeout;
  });
  std::erase_if(silent_nodes_, [this](NodeId node) {
    return !peers_.contains(node) && !suspects_.contains(node);
  });
}

void SilenceDetector::record_reset(NodeId node) {
  if (const auto found = peers_.find(node); found != peers_.end()) found->second.is_serving = false;
}

void SilenceDetector::record_close(NodeId node) {
  const auto found = peers_.find(node);
  if (found != peers_.end() && found->second.idle_time < failure_timeout_) record_reset(node);
}

// A node that is itself cut off must not attract the clients of the others.
bool SilenceDetector::has_responsive_majority() const {
  std::int64_t margin = 1;
  for (const auto& [node, peer] : peers_) {
    if (peer.is_regular && peer.is_serving)
      margin += peer.idle_time < failure_timeout_ / 2 ? 1 : -1;
  }
  return margin > 0;
}

std::set<NodeId> SilenceDetector::list_lost_majority() const {
  std::set<NodeId> lost_nodes;
  std::size_t node_count = 1;
  for (const auto& [node, peer] : peers_) {
    if (!peer.is_regular) continue;
    ++node_count;
    if (peer.idle_time >= failure_timeout_) lost_nodes.insert(node);
  }
  return 2 * lost_nodes.size() >= node_count ? lost_nodes : std::set<NodeId>();
}

void SilenceDetector::update_suspects(const std::set<NodeId>* down_nodes) {
  for (auto& [node, suspect] : suspects_) {
    suspect.age += tick_interval_;
    if (peers_.contains(node)) continue;
    const bool is_reported = suspect.reporters.size() == kRequiredReporterCount &&
                             (suspect.age <= kControlReportTimeout || down_nodes == nullptr);
    if (is_reported || (down_nodes != nullptr && down_nodes->contains(node))) {
      silent_nodes_.insert(node);
    } else {
      silent_nodes_.erase(node);
    }
  }
}

std::vector<NodeId> SilenceDetector::handle_tick(const std::set<NodeId>* down_nodes) {
  const bool has_majority = has_responsive_majority();
  std::vector<NodeId> probed_nodes;
  for (auto& [node, peer] : peers_) {
    // Only this node's link to the peer has failed.
    const bool is_reported_up = peer.idle_time > failure_timeout_ + kControlReportTimeout &&
                                down_nodes != nullptr && !down_nodes->contains(node);
    if (peer.idle_time < failure_timeout_ || is_reported_up) {
      silent_nodes_.erase(node);
    } else if (peer.is_serving && has_majority) {
      if (silent_nodes_.insert(node).second && peer.is_regular) record_notice({node, local_node_});
    } else if (peer.idle_time > 2 * failure_timeout_) {
      // When this node's own isolation ends, its connections recover one by one.
      peer.is_serving = false;
    }
    const bool should_probe =
        peer.is_serving
            ? peer.idle_time >= failure_timeout_ / 4 &&
                  (peer.is_regular || peer.idle_time < failure_timeout_)
            : peer.is_regular && peer.idle_time % kStoppedNodeProbeInterval < tick_interval_;
    if (should_probe) probed_nodes.push_back(node);
    peer.idle_time += tick_interval_;
  }
  update_suspects(down_nodes);
  return probed_nodes;
}

}  // namespace vrlog::node
