#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/routing/liveness_checker.h"
#include "node/routing/relaying_router.h"
#include "node/routing/route.h"

namespace vrlog::node {

// The routes of one shard. A route is created by the first request to its group.
class Router final : public vsr::RequestRouter {
 public:
  explicit Router(RouteContext context) : context_(std::move(context)) {}

  void submit_request(GroupId group, vsr::Request request, vsr::ReplyCallback on_reply) override;
  void submit_unsequenced_request(GroupId group, vsr::Request request, const vsr::Arrival& arrival,
                                  vsr::ReplyCallback on_reply) override;
  void submit_blocking_request(GroupId group, vsr::Request request, MonotonicTime queue_time,
                               vsr::ReplyCallback on_reply) override;
  void cancel_resubmissions(GroupId group) override {
    routes_by_group_.at(group)->cancel_resubmissions();
  }

  // Fails the requests to each deleted group, and frees its route.
  void remove_routes(Function<bool(GroupId)> is_deleted);
  void record_isolation() { interruptions_.record_isolation(); }
  MonotonicTime get_resume_time() { return interruptions_.get_resume_time(); }
  void copy_interruptions(Router& source) { interruptions_.copy_history(source.interruptions_); }
  // A client has come from another event loop, whose routes may have known earlier primaries.
  void record_moved_client() { context_.has_moved_clients = true; }
  void forget_primary(NodeId node);
  void handle_replies(std::vector<replica::RoutedReply>& replies);
  void handle_primary_hint(GroupId group, NodeId node);
  void handle_disconnection(const net::Disconnection& disconnection);

  LivenessChecker& get_liveness_checker() { return liveness_checker_; }
  vsr::RequestRouter& get_relaying_router() { return relaying_router_; }
  const RouterStatistics& get_statistics() const { return context_.statistics; }

 private:
  Route& get_route(GroupId group);

  RouteContext context_;
  LivenessChecker liveness_checker_{context_.loop, context_.exchange};
  InterruptionMonitor interruptions_{context_.loop, liveness_checker_,
                                     context_.options.replica.failure_timeout};
  RelayingRouter relaying_router_{context_, *this};
  // By the high bits of a request ID. They are never reused, because a reply can outlive its route.
  std::map<std::uint64_t, Route> routes_;
  std::uint64_t next_route_id_ = 0;
  absl::flat_hash_map<GroupId, Route*> routes_by_group_;
};

}  // namespace vrlog::node
