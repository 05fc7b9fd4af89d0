#include "node/routing/router.h"

namespace vrlog::node {

Route& Router::get_route(GroupId group) {
  Route*& route = routes_by_group_[group];
  if (route == nullptr) {
    const std::uint64_t id = next_route_id_++;
    route = &routes_.try_emplace(id, group, id << Route::kLocalIdBits, context_, interruptions_)
                 .first->second;
  }
  return *route;
}

void Router::submit_request(GroupId group, vsr::Request request, vsr::ReplyCallback on_reply) {
  get_route(group).submit_request(std::move(request), std::nullopt, std::move(on_reply));
}

void Router::submit_unsequenced_request(GroupId group, vsr::Request request,
                                        const vsr::Arrival& arrival, vsr::ReplyCallback on_reply) {
  get_route(group).submit_request(std::move(request), arrival, std::move(on_reply));
}

void Router::submit_blocking_request(GroupId group, vsr::Request request, MonotonicTime queue_time,
                                     vsr::ReplyCallback on_reply) {
  get_route(group).submit_blocking_request(std::move(request), queue_time, std::move(on_reply));
}

void Router::remove_routes(Function<bool(GroupId)> is_deleted) {
  std::map<std::uint64_t, Route> removed;
  for (auto next = routes_.begin(); next != routes_.end();) {
    const auto current = next++;
    if (!is_deleted(current->second.get_group())) continue;
    routes_by_group_.erase(current->second.get_group());
    relaying_router_.forget_group(current->second.get_group());
    removed.insert(routes_.extract(current));
  }
  for (auto& [id, route] : removed) route.fail_requests();
}

void Router::forget_primary(NodeId node) {
  for (auto& [id, route] : routes_) route.forget_primary(node);
}

void Router::handle_replies(std::vector<replica::RoutedReply>& replies) {
  for (replica::RoutedReply& reply : replies) {
    const auto route = routes_.find(reply.id >> Route::kLocalIdBits);
    if (route != routes_.end()) {
      route->second.handle_reply(reply);
    } else {
      liveness_checker_.handle_reply(reply.id);
      relaying_router_.handle_reply(reply);
    }
  }
}

void Router::handle_primary_hint(GroupId group, NodeId node) {
  // The route must know when this node stops leading, even if its first request comes later.
  if (node == context_.options.node_id) return get_route(group).handle_primary_hint(node);
  const auto found = routes_by_group_.find(group);
  if (found != routes_by_group_.end()) found->second->handle_primary_hint(node);
}

void Router::handle_disconnection(const net::Disconnection& disconnection) {
  context_.exchange.handle_disconnection(disconnection.node);
  // A failed request's callback can add a route.
  for (const std::uint64_t end_id = next_route_id_; auto& [id, route] : routes_) {
    if (id < end_id) route.handle_disconnection(disconnection);
  }
  liveness_checker_.finish_probe(disconnection.node);
}

}  // namespace vrlog::node
