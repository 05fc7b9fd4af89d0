#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "io/event_loop.h"

namespace vrlog::io {

// A job for EventLoop::start_background_job that can be started again, and runs at most once at a
// time. Destroying the object cancels it, also inside a step.
class BackgroundJob {
 public:
  BackgroundJob(EventLoop& loop, Function<bool()> run_step) : loop_(loop), state_(new State) {
    state_->run_step = std::move(run_step);
  }
  BackgroundJob(const BackgroundJob&) = delete;
  BackgroundJob& operator=(const BackgroundJob&) = delete;
  ~BackgroundJob() { cancel_job(); }

  // At least one more step follows, also if the call is inside a step that returns false.
  void start_job() {
    state_->needs_step = true;
    if (std::exchange(state_->is_queued, true)) return;
    loop_.start_background_job([state = state_] {
      if (std::exchange(state->needs_step, false) && state->run_step()) state->needs_step = true;
      state->is_queued = state->needs_step;
      return state->is_queued;
    });
  }

  // A step that calls it must return false.
  void cancel_job() { state_->needs_step = false; }

 private:
  struct State : boost::intrusive_ref_counter<State, boost::thread_unsafe_counter> {
    bool needs_step = false;
    bool is_queued = false;
    Function<bool()> run_step;
  };

  EventLoop& loop_;
  boost::intrusive_ptr<State> state_;
};

}  // namespace vrlog::io
