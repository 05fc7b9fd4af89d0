#include "node/routing/request_exchange.h"

#include "format/features.h"
#include "storage/sharding.h"

namespace vrlog::node {
namespace {

using Requests = std::vector<replica::RoutedRequest>;
using Replies = std::vector<replica::RoutedReply>;

}  // namespace

template <typename Message, typename Action>
void RequestExchange::pass_messages(RequestExchange& target, std::vector<Message>& messages,
                                    Action action) {
  if (&target == this) {
    action(messages);
    return;
  }
  target.loop_.post_task([action, moved = std::move(messages)]() mutable { action(moved); });
}

void RequestExchange::connect_shards(const std::vector<RequestExchange*>& exchanges) {
  exchanges_ = exchanges;
  for (RequestExchange* target : exchanges) {
    const auto execute = [this, target](Requests& requests) {
      target->execute_requests(requests, {this}, target->get_local_outbox(*this));
    };
    shard_requests_.emplace_back(new replica::Outbox<replica::RoutedRequest>(
        loop_, [=, this](Requests& requests) { pass_messages(*target, requests, execute); }));
  }
}

const replica::OutboxPointer<replica::RoutedReply>& RequestExchange::get_local_outbox(
    RequestExchange& requester) {
  replica::OutboxPointer<replica::RoutedReply>& outbox = local_replies_[&requester];
  if (outbox) return outbox;
  const auto complete = [&requester](Replies& replies) {
    requester.handler_.handle_replies(replies);
  };
  return outbox = new replica::Outbox<replica::RoutedReply>(
             loop_, [this, &requester, complete](Replies& replies) {
               pass_messages(requester, replies, complete);
             });
}

void RequestExchange::send_request(NodeId node, replica::RoutedRequest&& request) {
  if (node == node_id_) {
    const std::size_t index = storage::get_shard_index(request.group, exchanges_.size());
    shard_requests_[index]->add_message(std::move(request));
    return;
  }
  if (std::optional<vsr::Origin>& origin = request.request.origin) {
    origin->is_forwarded = true;
    // The offset lacks the delay of its reply, so the time can only be too early.
    const auto offset = clock_offsets_ms_.find(node);
    if (offset == clock_offsets_ms_.end()) origin->connect_time_ms.reset();
    if (origin->connect_time_ms) *origin->connect_time_ms += offset->second;
  }
  replica::OutboxPointer<replica::RoutedRequest>& outbox = node_requests_[node];
  if (!outbox) {
    outbox = new replica::Outbox<replica::RoutedRequest>(
        loop_, [this, node](Requests& requests) { forwarding_.send_requests(node, requests); });
  }
  outbox->add_message(std::move(request));
}

void RequestExchange::withdraw_requests(NodeId node, GroupId group, std::uint64_t id,
                                        const replica::Withdrawal& withdrawal) {
  forwarding_.withdraw_requests(node, withdrawal);
  send_request(node, {.id = id,
                      .group = group,
                      .request = {.body = format::encode_value(withdrawal, format::kFormat1)}});
}

void RequestExchange::handle_disconnection(NodeId node) {
  if (const auto outbox = node_requests_.find(node); outbox != node_requests_.end())
    outbox->second->discard_messages();
  forwarding_.discard_requests(node);
  peer_clocks_.erase(node);
}

std::int64_t RequestExchange::get_deadline_ms(NodeId node, Duration timeout) const {
  if (node == node_id_ || !has_feature(peers_.format_level, Feature::kRequestDeadlines)) return 0;
  const auto offset = clock_offsets_ms_.find(node);
  return offset == clock_offsets_ms_.end() ? 0 : get_time_ms() + offset->second + (timeout / 1ms);
}

MonotonicTime RequestExchange::estimate_answer_time(const replica::RoutedReply& reply,
                                                    MonotonicTime request_time) {
  if (!reply.send_time_ms) return request_time;
  return peer_clocks_[reply.sender].convert_send_time(*reply.send_time_ms, request_time,
                                                      loop_.get_monotonic_time());
}

void RequestExchange::handle_forwarded_replies(NodeId sender, replica::ForwardedReplies forwarded) {
  if (forwarded.send_time_ms) {
    clock_offsets_ms_[sender] = *forwarded.send_time_ms - get_time_ms();
  } else {
    clock_offsets_ms_.erase(sender);
  }
  for (replica::RoutedReply& reply : forwarded.replies) {
    reply.sender = sender;
    reply.send_time_ms = forwarded.send_time_ms;
  }
  restore_repeated_data(forwarded.replies);
  handler_.handle_replies(forwarded.replies);
}

void RequestExchange::handle_forwarded_requests(net::ConnectionId connection,
                                                replica::ForwardedRequests forwarded) {
  std::vector<Requests> requests_by_shard(exchanges_.size());
  const std::int64_t now_ms = get_time_ms();
  for (replica::RoutedRequest& request : forwarded.requests) {
    request.has_expired = request.deadline_ms != 0 && request.deadline_ms < now_ms;
    const std::size_t index = storage::get_shard_index(request.group, exchanges_.size());
    requests_by_shard[index].push_back(std::move(request));
  }
  for (std::size_t index = 0; index < exchanges_.size(); ++index) {
    if (requests_by_shard[index].empty()) continue;
    RequestExchange* target = exchanges_[index];
    pass_messages(*target, requests_by_shard[index], [=, this](Requests& requests) {
      target->execute_requests(requests, {this, connection.value},
                               target->make_connection_outbox(*this, connection));
    });
  }
}

replica::OutboxPointer<replica::RoutedReply> RequestExchange::make_connection_outbox(
    RequestExchange& receiver, net::ConnectionId connection) {
  const auto send = [&receiver, connection](Replies& replies) {
    receiver.forwarding_.send_replies(connection, replies);
  };
  return new replica::Outbox<replica::RoutedReply>(
      loop_, [this, &receiver, send](Replies& replies) { pass_messages(receiver, replies, send); });
}

void RequestExchange::execute_requests(
    Requests& requests, replica::RequestSender sender,
    const replica::OutboxPointer<replica::RoutedReply>& reply_outbox) {
  for (replica::RoutedRequest& request : requests) {
    request.sender = sender;
    handler_.execute_request(request, {.outbox = reply_outbox, .id = request.id});
  }
}

}  // namespace vrlog::node
