#include "replica/schedule/group_timers.h"

namespace vrlog::replica {

GroupTimers::GroupTimers(io::EventLoop& loop, std::size_t batch_size,
                         Function<void(GroupId)> on_expiry)
    : loop_(loop),
      batch_size_(batch_size),
      on_expiry_(std::move(on_expiry)),
      timer_(loop.create_timer([this] { run_expired_timers(); })) {}

void GroupTimers::add_timer(GroupId group, MonotonicTime deadline) {
  const auto position = deadlines_.emplace(deadline, group).first;
  if (position == deadlines_.begin()) start_next_timer();
}

void GroupTimers::run_expired_timers() {
  const MonotonicTime now = loop_.get_monotonic_time();
  for (std::size_t count = 0; count < batch_size_ && !deadlines_.empty(); ++count) {
    const auto [deadline, group] = *deadlines_.begin();
    if (deadline > now) break;
    deadlines_.erase(deadlines_.begin());
    on_expiry_(group);
  }
  if (!deadlines_.empty()) start_next_timer();
}

void GroupTimers::start_next_timer() {
  timer_->start_timer(std::max(deadlines_.begin()->first - loop_.get_monotonic_time(), Duration{}));
}

}  // namespace vrlog::replica
