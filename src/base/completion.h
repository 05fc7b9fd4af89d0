#pragma once

#include <memory>

#include "base/function.h"

namespace vrlog {

// Runs a task once seal_parts and every task from add_part have been called, all on one thread.
class Completion {
 public:
  explicit Completion(Task on_done) : state_(std::make_shared<State>(std::move(on_done))) {}

  Task add_part() const {
    ++state_->remaining_count;
    return [state = state_] { state->finish_part(); };
  }

  void seal_parts() const { state_->finish_part(); }

 private:
  struct State {
    Task on_done;
    std::size_t remaining_count = 1;

    void finish_part() {
      if (--remaining_count == 0) std::exchange(on_done, nullptr)();
    }
  };

  std::shared_ptr<State> state_;
};

}  // namespace vrlog
