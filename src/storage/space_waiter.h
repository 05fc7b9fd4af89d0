#pragma once

#include <vector>

#include "io/event_loop.h"

namespace vrlog::storage {

// Repeats direct overwrites that failed with kNoSpace, which happens where the file shares its
// blocks with a snapshot or reflink copy. Unlike a failed sync, such a write loses nothing, since
// the caller still has its bytes.
class SpaceWaiter {
 public:
  explicit SpaceWaiter(io::EventLoop& loop)
      : timer_(loop.create_timer([this] {
          for (Task& retry : std::exchange(retries_, {})) retry();
        })) {}

  void schedule_retry(Task retry) {
    constexpr Duration kRetryDelay = 50ms;
    if (retries_.empty()) timer_->start_timer(kRetryDelay);
    retries_.push_back(std::move(retry));
  }

 private:
  std::vector<Task> retries_;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace vrlog::storage
