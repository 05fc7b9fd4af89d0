#include "storage/segment/read_scheduler.h"

namespace vrlog::storage {

ReadScheduler::ReadScheduler(io::EventLoop& loop)
    : loop_(loop), timer_(loop.create_timer([this] { start_next_read(); })) {}

void ReadScheduler::schedule_read(ReadStarter start_read) {
  if (!is_appending() && waiting_reads_.empty()) return start_read([] {});
  waiting_reads_.push_back(std::move(start_read));
  if (!is_busy_ || !is_appending()) start_next_read();
}

void ReadScheduler::start_all_reads() {
  while (!waiting_reads_.empty()) start_next_read();
}

void ReadScheduler::start_next_read() {
  is_busy_ = !waiting_reads_.empty();
  if (!is_busy_) return timer_->cancel_timer();
  timer_->start_timer(kMaxReadInterval);
  do {
    ReadStarter start_read = std::move(waiting_reads_.front());
    waiting_reads_.pop_front();
    start_read([this, sequence = ++started_count_] {
      if (sequence == started_count_) start_next_read();
    });
  } while (!is_appending() && !waiting_reads_.empty());
}

}  // namespace vrlog::storage
