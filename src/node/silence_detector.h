#pragma once

#include <absl/container/btree_map.h>

#include <set>
#include <vector>

#include "base/function.h"
#include "base/ids.h"
#include "base/time.h"
#include "node/silence_notice.h"

namespace vrlog::node {

// Finds the peers that have stopped answering without closing their connections, so that their
// clients are still waiting for them. It counts ticks, so a pause of this node makes no peer
// silent.
class SilenceDetector {
 public:
  SilenceDetector(NodeId local_node, Duration tick_interval, Duration failure_timeout)
      : local_node_(local_node), tick_interval_(tick_interval), failure_timeout_(failure_timeout) {}

  // node can become silent once it has answered.
  void watch_peer(NodeId node) { peers_[node].is_regular = true; }
  // For a node that is only known to be down. If may_be_silent, it is silent unless it reacts.
  void watch_down_node(NodeId node, bool may_be_silent) {
    peers_.try_emplace(node, Peer{.is_serving = may_be_silent});
  }
  // A node that is not watched is silent once two of its peers report that, or one and the control
  // group. It is not probed, because that would make every node of the cluster connect to it.
  void record_notice(SilenceNotice notice);
  // on_notice receives the notices to pass on.
  void set_notice_callback(Function<void(SilenceNotice)> on_notice) {
    on_notice_ = std::move(on_notice);
  }
  // Also retains the nodes of recent notices.
  void retain_nodes(const std::set<NodeId>& nodes);

  // proves_serving is false for a frame that a process can still send after it has left its address
  // to a successor.
  void record_frame(NodeId node, bool proves_serving) {
    const auto found = peers_.find(node);
    if (found == peers_.end()) return;
    found->second.is_serving |= proves_serving;
    found->second.idle_time = {};
  }
  // The clients of a process that exited have seen that, and a takeover keeps them.
  void record_reset(NodeId node);
  // Like record_reset, unless a timeout has closed the connection.
  void record_close(NodeId node);

  // Returns the nodes to probe. down_nodes is the control group's opinion, or null without one.
  std::vector<NodeId> handle_tick(const std::set<NodeId>* down_nodes);

  const std::set<NodeId>& get_silent_nodes() const { return silent_nodes_; }
  // Returns the watched peers that do not answer, unless this node and the others are a majority.
  std::set<NodeId> list_lost_majority() const;

 private:
  struct Peer {
    // Set by watch_peer.
    bool is_regular = false;
    bool is_serving = false;
    Duration idle_time{};
  };

  struct Suspect {
    std::set<NodeId> reporters;
    Duration age{};
  };

  bool has_responsive_majority() const;
  void update_suspects(const std::set<NodeId>* down_nodes);

  NodeId local_node_;
  Duration tick_interval_;
  Duration failure_timeout_;
  absl::btree_map<NodeId, Peer> peers_;
  absl::btree_map<NodeId, Suspect> suspects_;
  std::set<NodeId> silent_nodes_;
  Function<void(SilenceNotice)> on_notice_;
};

}  // namespace vrlog::node
