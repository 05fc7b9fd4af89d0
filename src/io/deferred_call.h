#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "io/event_loop.h"

namespace vrlog::io {

// A callback that runs once at the end of the iteration, however often it was scheduled. Scheduling
// allocates nothing. Destroying the object cancels the call, also inside the callback.
class DeferredCall {
 public:
  DeferredCall(EventLoop& loop, Task callback) : loop_(loop), state_(new State) {
    state_->callback = std::move(callback);
  }
  DeferredCall(const DeferredCall&) = delete;
  DeferredCall& operator=(const DeferredCall&) = delete;
  ~DeferredCall() { state_->is_scheduled = false; }

  void schedule_call() {
    if (std::exchange(state_->is_scheduled, true)) return;
    loop_.defer_task([state = state_] {
      if (std::exchange(state->is_scheduled, false)) state->callback();
    });
  }

 private:
  struct State : boost::intrusive_ref_counter<State, boost::thread_unsafe_counter> {
    bool is_scheduled = false;
    Task callback;
  };

  EventLoop& loop_;
  boost::intrusive_ptr<State> state_;
};

}  // namespace vrlog::io
