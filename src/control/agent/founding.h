#pragma once

#include "control/agent/discovery.h"

namespace vrlog::control {

// Both sides of `cluster init`. The node that receives the command reserves itself, all its seeds
// and the control nodes in ID order, and then sends them version 1 of the metadata. Two attempts
// that share one of those nodes cannot both succeed.
class Founding {
 public:
  Founding(AgentContext& context, MetadataCache& cache, Discovery& discovery);
  ~Founding();

  void initialize_cluster(const nlohmann::json& arguments, Agent::AdminCallback on_done);

  Result<> handle_reserve(NodeId initiator, const ReserveRequest& request);
  void handle_found(const FoundRequest& request, Function<void(ReplyBody)> on_reply);

 private:
  struct Attempt;

  void gather_candidates();
  void handle_gathered();
  Result<> prepare_snapshot();
  void reserve_next_node(std::size_t index);
  void send_snapshot();
  void send_found_requests(const std::set<NodeId>& nodes, const std::function<void()>& on_done);
  void finish_attempt(const Result<>& result);

  AgentContext& context_;
  MetadataCache& cache_;
  Discovery& discovery_;
  std::unique_ptr<Attempt> attempt_;
  std::unique_ptr<io::Timer> retry_timer_;
  NodeId reserving_node_;
  MonotonicTime reservation_end_time_;
};

}  // namespace vrlog::control
