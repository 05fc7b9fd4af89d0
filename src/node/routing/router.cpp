#include "node/routing/router.h"

namespace vrlog::node {

void Router::submit_request(GroupId group, vsr::Request request, vsr::ReplyCallback on_reply) {
  Route*& route = routes_by_group_[group];
  if (route == nullptr) {
    const std::uint64_t id_prefix = std::uint64_t{routes_.size()} << Route::kLocalIdBits;
    route = routes_.emplace_back(std::make_unique<Route>(group, id_prefix, context_)).get();
  }
  route->submit_request(std::move(request), std::move(on_reply));
}

void Router::forget_primary(NodeId node) {
  for (const auto& route : routes_) route->forget_primary(node);
}

void Router::handle_replies(std::vector<RoutedReply>& replies) {
  for (RoutedReply& reply : replies) {
    const std::size_t index = reply.id >> Route::kLocalIdBits;
    if (index < routes_.size()) {
      routes_[index]->handle_reply(reply);
    } else {
      liveness_checker_.handle_reply(reply.id);
    }
  }
}

void Router::handle_primary_hint(GroupId group, NodeId node) {
  const auto found = routes_by_group_.find(group);
  if (found != routes_by_group_.end()) found->second->handle_primary_hint(node);
}

void Router::handle_disconnection(const net::Disconnection& disconnection) {
  // A failed request's callback can add a route.
  for (std::size_t index = 0, count = routes_.size(); index < count; ++index) {
    routes_[index]->handle_disconnection(disconnection);
  }
  liveness_checker_.finish_probe(disconnection.node);
}

}  // namespace vrlog::node
