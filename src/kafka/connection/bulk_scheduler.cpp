#include "kafka/connection/bulk_scheduler.h"

namespace vrlog::kafka {

BulkScheduler::Ticket::Ticket(BulkScheduler& scheduler, std::size_t size, Task on_admitted)
    : loop_(scheduler.loop_),
      queue_(scheduler.queue_),
      on_admitted_(std::move(on_admitted)),
      // The queue's lock keeps the destructor waiting while another thread runs this callback.
      id_(queue_.add_request(size, [this] {
        loop_.post_task(lifetime_.guard_callback([this] { retry_admission(); }));
      })) {
  request_admission();
}

BulkScheduler::Ticket::~Ticket() { queue_.remove_request(id_, loop_.get_monotonic_time()); }

void BulkScheduler::Ticket::request_admission() {
  const MonotonicTime now = loop_.get_monotonic_time();
  const std::optional<MonotonicTime> retry_time = queue_.admit_request(id_, now);
  is_admitted_ = !retry_time;
  if (is_admitted_ || *retry_time == MonotonicTime::max()) return;
  retry_timer_ = loop_.create_timer([this] { retry_admission(); });
  retry_timer_->start_timer(*retry_time - now);
}

void BulkScheduler::Ticket::retry_admission() {
  if (is_admitted_) return;
  request_admission();
  if (is_admitted_) std::exchange(on_admitted_, nullptr)();
}

void BulkScheduler::report_traffic(MonotonicTime now) {
  report_time_ = now + BulkWindow::kAdjustmentInterval;
  latency_limit_ = queue_.record_traffic(std::exchange(traffic_, {}), now);
}

}  // namespace vrlog::kafka
