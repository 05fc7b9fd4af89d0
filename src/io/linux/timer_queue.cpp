#include "io/linux/timer_queue.h"

#include <sys/epoll.h>
#include <sys/timerfd.h>

namespace vrlog::io {

TimerQueue::TimerQueue(Poller& poller, Descriptor timer_descriptor)
    : descriptor_(std::move(timer_descriptor)),
      watch_(poller.watch_descriptor(descriptor_.get(), EPOLLIN | EPOLLET,
                                     [this] { wakeup_time_ = MonotonicTime::max(); })) {}

std::unique_ptr<Timer> TimerQueue::create_timer(Task on_expiry) {
  auto entry = std::make_unique<Entry>();
  entry->queue = this;
  entry->on_expiry = std::make_shared<Task>(std::move(on_expiry));
  return entry;
}

void TimerQueue::Entry::start_timer(Duration delay) {
  unlink();
  const MonotonicTime now = std::chrono::steady_clock::now();
  deadline = now + std::clamp(delay, Duration{1}, MonotonicTime::max() - now);
  queue->entries_.insert(*this);
}

void TimerQueue::run_expired_timers() {
  const MonotonicTime now = std::chrono::steady_clock::now();
  while (!entries_.empty() && entries_.begin()->deadline <= now) {
    // The copy keeps the callback alive if it destroys its timer.
    const std::shared_ptr<Task> on_expiry = entries_.begin()->on_expiry;
    entries_.erase(entries_.begin());
    (*on_expiry)();
  }
}

void TimerQueue::schedule_wakeup() {
  if (entries_.empty() || entries_.begin()->deadline >= wakeup_time_) return;
  wakeup_time_ = entries_.begin()->deadline;
  const Duration time = wakeup_time_.time_since_epoch();
  const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  const int status = ::timerfd_settime(descriptor_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  CHECK(status == 0, "timerfd_settime errno={}", errno);
}

}  // namespace vrlog::io
