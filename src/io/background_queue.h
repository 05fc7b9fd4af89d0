#pragma once

#include <deque>

#include "base/function.h"

namespace vrlog::io {

// The jobs of EventLoop::start_background_job, for the implementations of that interface.
class BackgroundQueue {
 public:
  void add_job(Function<bool()> run_step) { jobs_.push_back(std::move(run_step)); }
  bool has_jobs() const { return !jobs_.empty(); }

  // Runs one step of each job in turn, for as long as may_continue() is true before it.
  void run_slice(auto may_continue) {
    while (has_jobs() && may_continue()) {
      Function<bool()> run_step = std::move(jobs_.front());
      jobs_.pop_front();
      if (run_step()) add_job(std::move(run_step));
    }
  }

 private:
  std::deque<Function<bool()>> jobs_;
};

}  // namespace vrlog::io
