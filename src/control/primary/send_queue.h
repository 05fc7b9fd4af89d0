#pragma once

#include <deque>

#include "base/lifetime.h"
#include "io/event_loop.h"

namespace vrlog::control {

// Runs sends in order, a few in each iteration of the event loop. A message to 1,000 nodes would
// otherwise delay the appends and heartbeats of the shard by 1,000 system calls.
class SendQueue {
 public:
  // Returns the number of bytes that it has sent.
  using Send = Function<std::size_t()>;

  static constexpr std::size_t kIterationBudget = 128 << 10;

  explicit SendQueue(io::EventLoop& loop) : loop_(loop) {}

  void enqueue_send(Send send) {
    sends_.push_back(std::move(send));
    if (sends_.size() == 1) schedule_sends();
  }

 private:
  // The cost of a system call, in bytes.
  static constexpr std::size_t kSendCost = 8 << 10;

  void schedule_sends() {
    loop_.post_task(lifetime_.guard_callback([this] {
      for (std::size_t cost = 0; cost < kIterationBudget && !sends_.empty(); sends_.pop_front()) {
        cost += kSendCost + sends_.front()();
      }
      if (!sends_.empty()) schedule_sends();
    }));
  }

  io::EventLoop& loop_;
  std::deque<Send> sends_;
  Lifetime lifetime_;
};

}  // namespace vrlog::control
