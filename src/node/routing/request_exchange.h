#pragma once

#include <map>
#include <vector>

#include "node/routing/forwarding_queues.h"
#include "node/routing/peer_clock.h"
#include "replica/host/outbox.h"

namespace vrlog::node {

class RequestHandler {
 public:
  virtual ~RequestHandler() = default;

  // Called on the shard of request.group.
  virtual void execute_request(replica::RoutedRequest& request,
                               replica::ReplyAddress reply_address) = 0;
  // Called on the shard that sent the requests.
  virtual void handle_replies(std::vector<replica::RoutedReply>& replies) = 0;
};

// Carries one shard's requests to a named node, in order and in batches, and their replies back.
class RequestExchange {
 public:
  RequestExchange(NodeId node_id, io::EventLoop& loop, const net::PeerSender& peers,
                  RequestHandler& handler)
      : node_id_(node_id), loop_(loop), peers_(peers), handler_(handler) {}

  // exchanges has one element for each shard that hosts replicas.
  void connect_shards(const std::vector<RequestExchange*>& exchanges);

  void send_request(NodeId node, replica::RoutedRequest&& request);
  // Makes node refuse the named requests to group, unless it has admitted them. id is that of the
  // probe which carries them.
  void withdraw_requests(NodeId node, GroupId group, std::uint64_t id,
                         const replica::Withdrawal& withdrawal);
  // Returns RoutedRequest::deadline_ms for a request that must reach node within timeout.
  std::int64_t get_deadline_ms(NodeId node, Duration timeout) const;
  // Returns vsr::Reply::answer_time for a reply from another node to a request of request_time.
  MonotonicTime estimate_answer_time(const replica::RoutedReply& reply, MonotonicTime request_time);

  // From now on, requests to this node go through the network, to the successor process.
  void forward_local_requests() { node_id_ = {}; }

  void handle_forwarded_requests(net::ConnectionId connection,
                                 replica::ForwardedRequests forwarded);
  void handle_forwarded_replies(NodeId sender, replica::ForwardedReplies forwarded);
  // The request lane to node has failed, so the requests that wait for it are lost.
  void handle_disconnection(NodeId node);

 private:
  std::int64_t get_time_ms() const { return loop_.get_monotonic_time().time_since_epoch() / 1ms; }
  void execute_requests(std::vector<replica::RoutedRequest>& requests,
                        replica::RequestSender sender,
                        const replica::OutboxPointer<replica::RoutedReply>& reply_outbox);
  const replica::OutboxPointer<replica::RoutedReply>& get_local_outbox(RequestExchange& requester);
  // Returns an outbox on this shard for replies that receiver sends on its connection.
  replica::OutboxPointer<replica::RoutedReply> make_connection_outbox(RequestExchange& receiver,
                                                                      net::ConnectionId connection);
  // Runs action(messages) on the shard of target: at once if that is this shard.
  template <typename Message, typename Action>
  void pass_messages(RequestExchange& target, std::vector<Message>& messages, Action action);

  NodeId node_id_;
  io::EventLoop& loop_;
  const net::PeerSender& peers_;
  RequestHandler& handler_;
  ForwardingQueues forwarding_{loop_, peers_};
  // Indexed by shard.
  std::vector<RequestExchange*> exchanges_;
  std::vector<replica::OutboxPointer<replica::RoutedRequest>> shard_requests_;
  // By the shard or frontend that sent the requests.
  std::map<const RequestExchange*, replica::OutboxPointer<replica::RoutedReply>> local_replies_;
  std::map<NodeId, replica::OutboxPointer<replica::RoutedRequest>> node_requests_;
  // By how much each node's monotonic clock was ahead when its last reply arrived.
  std::map<NodeId, std::int64_t> clock_offsets_ms_;
  std::map<NodeId, PeerClock> peer_clocks_;
};

}  // namespace vrlog::node
