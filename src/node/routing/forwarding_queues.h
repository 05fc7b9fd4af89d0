#pragma once

#include <deque>
#include <list>
#include <map>

#include "net/peer_sender.h"
#include "replica/host/routed_messages.h"

namespace vrlog::node {

// Flow control for one shard's forwarded requests and replies. It holds them, unencoded, while
// their connection has enough to send, so that no frame is large and no send queue overflows.
//
// Requests keep their order. A reply with much data, which answers a read, is sent after all
// others.
class ForwardingQueues {
 public:
  ForwardingQueues(io::EventLoop& loop, const net::PeerSender& peers)
      : loop_(loop), peers_(peers) {}

  void send_requests(NodeId node, std::vector<replica::RoutedRequest>& requests);
  void send_replies(net::ConnectionId connection, std::vector<replica::RoutedReply>& replies);
  // Replaces each of those requests that is still queued by a probe, whose answer refuses it. The
  // IDs must be sorted.
  void withdraw_requests(NodeId node, const replica::Withdrawal& withdrawal);
  // Must follow each disconnection of the request lane, before any request is sent again.
  void discard_requests(NodeId node) { requests_.erase(node); }

 private:
  struct ReplyQueue {
    std::deque<replica::RoutedReply> small_replies;
    std::list<replica::RoutedReply> large_replies;
  };

  // Each returns whether nothing remains to be sent.
  bool flush_queue(NodeId node, std::deque<replica::RoutedRequest>& queue) const;
  bool flush_queue(net::ConnectionId connection, ReplyQueue& queue) const;
  // Returns the size of the data that it added to frame.
  std::size_t take_large_reply(std::list<replica::RoutedReply>& queue,
                               std::vector<replica::RoutedReply>& frame) const;
  void send_frame(net::ConnectionId connection, std::vector<replica::RoutedReply> replies) const;
  void flush_queues();
  void schedule_flush();

  io::EventLoop& loop_;
  const net::PeerSender& peers_;
  // Neither holds an empty queue.
  std::map<NodeId, std::deque<replica::RoutedRequest>> requests_;
  std::map<net::ConnectionId, ReplyQueue> replies_;
  std::unique_ptr<io::Timer> timer_ = loop_.create_timer([this] { flush_queues(); });
  bool is_flush_scheduled_ = false;
};

// Restores the data of each reply that has repeats_data.
void restore_repeated_data(std::vector<replica::RoutedReply>& replies);

}  // namespace vrlog::node
