#pragma once

#include "control/agent/discovery.h"

namespace vrlog::control {

// Keeps the metadata of a predecessor current while it serves clients. The node's one session goes
// to the successor, so the predecessor subscribes to the control primary's Updates instead.
class MetadataFollower {
 public:
  // For the control primary: send the deltas after base_version, and broadcasts for a while.
  static constexpr std::string_view kSubscribeOperation = "node.subscribe_to_metadata";
  // For the successor: reply once base_version is published.
  static constexpr std::string_view kWaitOperation = "node.wait_for_metadata";

  MetadataFollower(AgentContext& context, MetadataCache& cache, Discovery& discovery)
      : context_(context), cache_(cache), discovery_(discovery) {}

  // primary can be NodeId{}.
  void start_following(NodeId primary);
  // Returns NodeId{} while none is known.
  NodeId get_primary() const { return primary_; }
  // Also fetches the missing deltas, and notices a change of the primary.
  void renew_subscription();
  void handle_update(const Update& update);

  // Like Agent::sync_successor.
  void sync_successor(Task on_done);
  void set_has_predecessor(bool has_predecessor);
  // Runs on_done once the node's other process, if any, serves no client from before version.
  void wait_for_other_process(MetadataVersion version, Task on_done);

 private:
  void send_subscription(NodeId node);
  void handle_reply(NodeId node, const Result<AdminReply>& reply);

  AgentContext& context_;
  MetadataCache& cache_;
  Discovery& discovery_;
  NodeId primary_;
  std::set<NodeId> pending_nodes_;
  bool has_successor_ = false;
  bool has_predecessor_ = false;
  std::vector<Task> predecessor_waiters_;
  std::unique_ptr<io::Timer> timer_ = context_.loop.create_timer([this] { renew_subscription(); });
};

}  // namespace vrlog::control
