#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/routing/liveness_checker.h"
#include "node/routing/route.h"

namespace vrlog::node {

// The routes of one shard. A route is created by the first request to its group.
class Router final : public vsr::RequestRouter {
 public:
  explicit Router(RouteContext context) : context_(std::move(context)) {}

  void submit_request(GroupId group, vsr::Request request, vsr::ReplyCallback on_reply) override;
  void cancel_resubmissions(GroupId group) override {
    routes_by_group_.at(group)->cancel_resubmissions();
  }

  void forget_primary(NodeId node);
  void handle_replies(std::vector<RoutedReply>& replies);
  void handle_primary_hint(GroupId group, NodeId node);
  void handle_disconnection(const net::Disconnection& disconnection);

  LivenessChecker& get_liveness_checker() { return liveness_checker_; }
  const RouterStatistics& get_statistics() const { return context_.statistics; }

 private:
  RouteContext context_;
  LivenessChecker liveness_checker_{context_.loop, context_.exchange};
  // The high bits of a request ID are an index into routes_.
  std::vector<std::unique_ptr<Route>> routes_;
  absl::flat_hash_map<GroupId, Route*> routes_by_group_;
};

}  // namespace vrlog::node
