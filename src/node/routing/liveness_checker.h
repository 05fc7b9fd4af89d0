#pragma once

#include <list>
#include <map>
#include <set>
#include <vector>

#include "node/routing/request_exchange.h"

namespace vrlog::node {

// Makes one round trip to each of a set of nodes, so that this shard notices a process that has
// just exited. Concurrent callers share a round, and a node has at most one unanswered probe.
class LivenessChecker {
 public:
  LivenessChecker(io::EventLoop& loop, RequestExchange& exchange);

  // Runs on_done once each of nodes has answered a probe that was sent after this call, or has
  // disconnected, or at a timeout. A node that has timed out is skipped until it answers. on_done
  // may run inside the call.
  void check_nodes(const std::vector<NodeId>& nodes, Task on_done);

  // Like check_nodes, but it waits up to timeout for every unanswered probe of nodes. A TLS
  // handshake on a busy machine can outlast a round.
  void open_lanes(const std::vector<NodeId>& nodes, Duration timeout, Task on_done);

  // Makes node send a frame. Unlike a probe of check_nodes, it is not tracked.
  void send_keepalive_probe(NodeId node);

  bool is_probing(NodeId node) const { return probed_nodes_.contains(node); }
  // Returns MonotonicTime::min() if node has answered no probe.
  MonotonicTime get_answer_time(NodeId node) const;
  // Ignores a reply_id that belongs to no probe.
  void handle_reply(std::uint64_t reply_id);
  void finish_probe(NodeId node);

 private:
  struct Round {
    std::set<NodeId> pending_nodes;
    std::vector<Task> callbacks;
  };

  struct Opening {
    std::vector<NodeId> nodes;
    Task on_done;
    std::unique_ptr<io::Timer> timer;
  };

  void finish_openings();
  void start_round();
  void finish_round();

  io::EventLoop& loop_;
  RequestExchange& exchange_;
  std::map<NodeId, MonotonicTime> answer_times_;
  std::unique_ptr<io::Timer> timer_;
  std::set<NodeId> probed_nodes_;
  Round current_round_;
  Round next_round_;
  std::list<Opening> openings_;
};

}  // namespace vrlog::node
