#pragma once

#include <absl/container/btree_set.h>

#include "base/ids.h"
#include "io/background_job.h"

namespace vrlog::replica {

// Any number of timers for each group. A background job runs the expired ones.
class GroupTimers {
 public:
  GroupTimers(io::EventLoop& loop, Function<void(GroupId)> on_expiry);

  void add_timer(GroupId group, MonotonicTime deadline);
  void remove_timer(GroupId group, MonotonicTime deadline) { deadlines_.erase({deadline, group}); }

 private:
  // Returns false if no timer has expired.
  bool run_first_timer();

  io::EventLoop& loop_;
  Function<void(GroupId)> on_expiry_;
  io::BackgroundJob job_{loop_, [this] { return run_first_timer(); }};
  const std::unique_ptr<io::Timer> timer_ = loop_.create_timer([this] { job_.start_job(); });
  absl::btree_set<std::pair<MonotonicTime, GroupId>> deadlines_;
};

}  // namespace vrlog::replica
