#pragma once

#include <map>

#include "node/routing/route.h"

namespace vrlog::node {

// In place of an admission token, this asks the receiving node to submit the request to its own
// router. Those tokens are odd, so release 1.6.0 refuses the request.
inline constexpr replica::AdmissionToken kRelayToken{2};

// Routes the unordered requests of a sender that, unlike a client, cannot avoid a failed link by
// choosing another node. A request whose reply is late is also sent through other nodes, in turn.
class RelayingRouter final : public vsr::RequestRouter {
 public:
  RelayingRouter(RouteContext& context, vsr::RequestRouter& direct_router);

  void submit_request(GroupId group, vsr::Request request, vsr::ReplyCallback on_reply) override;
  // Ignores a reply that belongs to no pending request.
  void handle_reply(replica::RoutedReply& reply);
  void forget_group(GroupId group) { relays_.erase(group); }

 private:
  struct PendingRequest {
    GroupId group;
    vsr::Request request;
    vsr::ReplyCallback on_reply;
    // The nodes that have got the request, by the index in its ID.
    std::vector<NodeId> relays;
  };

  void handle_direct_reply(std::uint64_t sequence, GroupId group, vsr::Reply reply);
  void send_to_relay(std::uint64_t sequence, PendingRequest& pending, NodeId relay);
  std::vector<NodeId> list_relays(GroupId group) const;
  void schedule_relay(std::uint64_t sequence);
  void relay_late_requests();

  RouteContext& context_;
  vsr::RequestRouter& direct_router_;
  std::map<std::uint64_t, PendingRequest> pending_;
  std::uint64_t next_sequence_ = 0;
  // When each request is next sent to a relay, if it is still pending. The times ascend.
  RingQueue<std::pair<MonotonicTime, std::uint64_t>> relay_times_;
  // The relay that has answered since the last direct reply of a group. It gets requests at once.
  std::map<GroupId, NodeId> relays_;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace vrlog::node
