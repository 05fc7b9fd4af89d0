#include "node/routing/forwarding_queues.h"

#include "format/features.h"
#include "partition/requests.h"

namespace vrlog::node {
namespace {

// A frame ends with the message that reaches this size.
constexpr std::size_t kFrameSize = std::size_t{1} << 20U;
// No frame is added to a send queue of this size, and no large reply to one of kFrameSize.
constexpr std::size_t kMaxQueuedSize = std::size_t{4} << 20U;
constexpr std::size_t kMinLargeDataSize = std::size_t{32} << 10U;
// Exceeds the encoded size of a message's other fields.
constexpr std::size_t kMessageOverhead = 64;
constexpr Duration kFlushInterval = 500us;
// The receiver takes a frame's send time for the answer time of its replies, so the reply to a long
// poll that has waited for longer loses its records.
constexpr Duration kMaxAnswerDelay = 5ms;

std::size_t estimate_size(const replica::RoutedRequest& routed) {
  return kMessageOverhead + routed.request.body.size();
}

std::size_t estimate_size(const replica::RoutedReply& routed) {
  return kMessageOverhead + routed.reply.body.size() + routed.reply.data.size();
}

template <typename Message>
std::vector<Message> take_frame(std::deque<Message>& queue) {
  std::vector<Message> frame;
  for (std::size_t size = 0; size < kFrameSize && !queue.empty(); queue.pop_front()) {
    size += estimate_size(frame.emplace_back(std::move(queue.front())));
  }
  return frame;
}

bool has_equal_data(const vsr::Reply& reply, const Buffer& data) {
  return reply.data.size() == data.size() &&
         (reply.data.data() == data.data() || to_string_view(reply.data) == to_string_view(data));
}

void discard_outdated_data(vsr::Reply& reply, const io::Clock& clock) {
  if (reply.answer_time != MonotonicTime::max() &&
      clock.get_monotonic_time() - reply.answer_time > kMaxAnswerDelay)
    reply.data = {};
}

}  // namespace

void ForwardingQueues::send_requests(NodeId node, std::vector<replica::RoutedRequest>& requests) {
  std::deque<replica::RoutedRequest>& queue = requests_[node];
  std::ranges::move(requests, std::back_inserter(queue));
  flush_queue(node, queue) ? discard_requests(node) : schedule_flush();
}

void ForwardingQueues::withdraw_requests(NodeId node, const replica::Withdrawal& withdrawal) {
  const auto queue = requests_.find(node);
  if (queue == requests_.end()) return;
  for (replica::RoutedRequest& routed : queue->second) {
    if (std::ranges::binary_search(withdrawal.request_ids, routed.id))
      routed = {.id = routed.id, .group = routed.group};
  }
}

void ForwardingQueues::send_replies(net::ConnectionId connection,
                                    std::vector<replica::RoutedReply>& replies) {
  ReplyQueue& queue = replies_[connection];
  for (replica::RoutedReply& routed : replies) {
    partition::encode_append_result(routed.reply);
    if (routed.reply.data.size() < kMinLargeDataSize) {
      queue.small_replies.push_back(std::move(routed));
    } else {
      queue.large_replies.push_back(std::move(routed));
    }
  }
  if (!flush_queue(connection, queue)) return schedule_flush();
  replies_.erase(connection);
}

bool ForwardingQueues::flush_queue(NodeId node, std::deque<replica::RoutedRequest>& queue) const {
  while (!queue.empty() &&
         peers_.network.get_queued_size(node, net::Lane::kRequest) < kMaxQueuedSize) {
    replica::ForwardedRequests forwarded{take_frame(queue)};
    // A revert can have lowered the level since the requests were queued.
    const FormatVersion version = peers_.get_request_version(node);
    for (replica::RoutedRequest& routed : forwarded.requests) {
      if (!has_feature(version, Feature::kRequestDeadlines)) routed.deadline_ms = 0;
      if (version < vsr::Origin::kFirstVersion) routed.request.origin.reset();
    }
    peers_.send_message(node, net::Lane::kRequest, forwarded);
  }
  return queue.empty();
}

bool ForwardingQueues::flush_queue(net::ConnectionId connection, ReplyQueue& queue) const {
  while (!queue.small_replies.empty() || !queue.large_replies.empty()) {
    const std::optional<std::size_t> queued_size = peers_.network.find_queued_size(connection);
    if (!queued_size) return true;
    if (*queued_size >= (queue.small_replies.empty() ? kFrameSize : kMaxQueuedSize)) return false;
    std::vector<replica::RoutedReply> frame = take_frame(queue.small_replies);
    for (replica::RoutedReply& routed : frame) discard_outdated_data(routed.reply, loop_);
    for (std::size_t size = *queued_size; size < kFrameSize && !queue.large_replies.empty();) {
      size += take_large_reply(queue.large_replies, frame);
    }
    send_frame(connection, std::move(frame));
  }
  return true;
}

std::size_t ForwardingQueues::take_large_reply(std::list<replica::RoutedReply>& queue,
                                               std::vector<replica::RoutedReply>& frame) const {
  discard_outdated_data(queue.front().reply, loop_);
  const Buffer data = frame.emplace_back(std::move(queue.front())).reply.data;
  queue.pop_front();
  if (data.empty() || !has_feature(peers_.format_level, Feature::kSharedReplyData))
    return data.size();
  // The consumers at the end of one partition all get the same records.
  for (auto next = queue.begin(); next != queue.end();) {
    const auto current = next++;
    discard_outdated_data(current->reply, loop_);
    if (!has_equal_data(current->reply, data)) continue;
    current->reply.data = {};
    current->repeats_data = true;
    frame.push_back(std::move(*current));
    queue.erase(current);
  }
  return data.size();
}

void ForwardingQueues::send_frame(net::ConnectionId connection,
                                  std::vector<replica::RoutedReply> replies) const {
  replica::ForwardedReplies forwarded{std::move(replies)};
  if (has_feature(peers_.format_level, Feature::kRequestDeadlines))
    forwarded.send_time_ms = loop_.get_monotonic_time().time_since_epoch() / 1ms;
  peers_.send_reply(connection, forwarded);
}

void ForwardingQueues::flush_queues() {
  is_flush_scheduled_ = false;
  const auto flush_all = [this](auto& queues) {
    for (auto entry = queues.begin(); entry != queues.end();) {
      entry = flush_queue(entry->first, entry->second) ? queues.erase(entry) : std::next(entry);
    }
    if (!queues.empty()) schedule_flush();
  };
  flush_all(requests_);
  flush_all(replies_);
}

void ForwardingQueues::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) timer_->start_timer(kFlushInterval);
}

void restore_repeated_data(std::vector<replica::RoutedReply>& replies) {
  for (std::size_t index = 1; index < replies.size(); ++index) {
    if (replies[index].repeats_data) replies[index].reply.data = replies[index - 1].reply.data;
  }
}

}  // namespace vrlog::node
