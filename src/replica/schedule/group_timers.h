#pragma once

#include <absl/container/btree_set.h>

#include "base/ids.h"
#include "io/event_loop.h"

namespace vrlog::replica {

// Any number of timers for each group, of which one iteration of the event loop runs at most
// batch_size.
class GroupTimers {
 public:
  GroupTimers(io::EventLoop& loop, std::size_t batch_size, Function<void(GroupId)> on_expiry);

  void add_timer(GroupId group, MonotonicTime deadline);
  void remove_timer(GroupId group, MonotonicTime deadline) { deadlines_.erase({deadline, group}); }

 private:
  void run_expired_timers();
  void start_next_timer();

  io::EventLoop& loop_;
  const std::size_t batch_size_;
  Function<void(GroupId)> on_expiry_;
  const std::unique_ptr<io::Timer> timer_;
  absl::btree_set<std::pair<MonotonicTime, GroupId>> deadlines_;
};

}  // namespace vrlog::replica
