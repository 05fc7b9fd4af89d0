#pragma once

#include <boost/intrusive/set.hpp>

#include "io/linux/poller.h"

namespace vrlog::io {

// The timers of one loop, behind one timerfd.
class TimerQueue {
 public:
  TimerQueue(Poller& poller, Descriptor timer_descriptor);

  std::unique_ptr<Timer> create_timer(Task on_expiry);
  void run_expired_timers();
  // Makes the poller wake up no later than the earliest deadline. A deadline that was only
  // postponed costs no system call.
  void schedule_wakeup();

 private:
  using Hook =
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  struct Entry final : Timer, Hook {
    TimerQueue* queue = nullptr;
    MonotonicTime deadline;
    std::shared_ptr<Task> on_expiry;

    void start_timer(Duration delay) override;
    void cancel_timer() override { unlink(); }
    bool operator<(const Entry& other) const { return deadline < other.deadline; }
  };

  Descriptor descriptor_;
  std::unique_ptr<DescriptorWatch> watch_;
  MonotonicTime wakeup_time_ = MonotonicTime::max();
  boost::intrusive::multiset<Entry, boost::intrusive::constant_time_size<false>> entries_;
};

}  // namespace vrlog::io
