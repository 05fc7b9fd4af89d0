#include "replica/schedule/group_timers.h"

namespace vrlog::replica {

GroupTimers::GroupTimers(io::EventLoop& loop, Function<void(GroupId)> on_expiry)
    : loop_(loop), on_expiry_(std::move(on_expiry)) {}

void GroupTimers::add_timer(GroupId group, MonotonicTime deadline) {
  const auto position = deadlines_.emplace(deadline, group).first;
  if (position == deadlines_.begin())
    timer_->start_timer(std::max(deadline - loop_.get_monotonic_time(), Duration{}));
}

bool GroupTimers::run_first_timer() {
  if (deadlines_.empty()) return false;
  const auto [deadline, group] = *deadlines_.begin();
  if (const Duration delay = deadline - loop_.get_monotonic_time(); delay > Duration{}) {
    timer_->start_timer(delay);
    return false;
  }
  deadlines_.erase(deadlines_.begin());
  on_expiry_(group);
  return true;
}

}  // namespace vrlog::replica
