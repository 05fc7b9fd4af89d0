#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include <vector>

#include "io/event_loop.h"
#include "replica/host/routed_messages.h"

namespace vrlog::replica {

// Collects the messages of one event-loop iteration for one destination, and delivers them
// together.
template <typename Message>
class Outbox : public boost::intrusive_ref_counter<Outbox<Message>, boost::thread_unsafe_counter> {
 public:
  // deliver may move from the vector, and may add messages.
  Outbox(io::EventLoop& loop, Function<void(std::vector<Message>&)> deliver)
      : loop_(loop), deliver_(std::move(deliver)) {}

  void add_message(Message&& message) {
    if (messages_.empty()) {
      loop_.defer_task([self = boost::intrusive_ptr(this)] { self->deliver_messages(); });
    }
    messages_.push_back(std::move(message));
  }

  void discard_messages() { messages_.clear(); }

 private:
  void deliver_messages() {
    if (messages_.empty()) return;
    messages_.swap(delivered_);
    messages_.reserve(delivered_.size());
    deliver_(delivered_);
    delivered_.clear();
  }

  io::EventLoop& loop_;
  Function<void(std::vector<Message>&)> deliver_;
  std::vector<Message> messages_;
  std::vector<Message> delivered_;
};

// One pointer with a plain reference count, so that a reply callback needs no allocation.
template <typename Message>
using OutboxPointer = boost::intrusive_ptr<Outbox<Message>>;

// Where the reply to one routed request goes. Use it only on the shard that received the request.
struct ReplyAddress {
  OutboxPointer<RoutedReply> outbox;
  std::uint64_t id = 0;

  void operator()(vsr::Reply reply) const {
    outbox->add_message({.id = id, .reply = std::move(reply)});
  }

  // Answers a probe, or refuses any other request.
  void send_location(PrimaryLocation location) const {
    outbox->add_message(
        {.id = id, .reply = {.outcome = vsr::Outcome::kNotExecuted}, .location = location});
  }
};

}  // namespace vrlog::replica
