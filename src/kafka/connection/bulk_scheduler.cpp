#include "kafka/connection/bulk_scheduler.h"

namespace vrlog::kafka {
namespace {

// An older request probably waits for a primary, and must not stop those of other partitions.
constexpr Duration kMaxFlightTime = 25ms;

}  // namespace

BulkScheduler::Ticket::Ticket(BulkScheduler& scheduler, std::size_t size, Task on_admitted)
    : scheduler_(scheduler),
      entry_(scheduler.waiting_.insert(
          scheduler.waiting_.end(), Entry{.size = size, .on_admitted = std::move(on_admitted)})) {
  ++scheduler.window_.waiting_request_count;
  if (scheduler.waiting_.size() > 1) return;
  const MonotonicTime now = scheduler.loop_.get_monotonic_time();
  scheduler.has_capacity(now) ? scheduler.admit_first_request(now)
                              : scheduler.timer_->start_timer({});
}

BulkScheduler::Ticket::~Ticket() {
  if (!is_admitted()) {
    --scheduler_.window_.waiting_request_count;
    scheduler_.waiting_.erase(entry_);
  } else if (entry_->is_released) {
    scheduler_.released_size_ -= entry_->size;
    scheduler_.released_.erase(entry_);
  } else {
    scheduler_.in_flight_size_ -= entry_->size;
    scheduler_.in_flight_.erase(entry_);
    if (!scheduler_.waiting_.empty()) scheduler_.timer_->start_timer({});
  }
}

bool BulkScheduler::has_capacity(MonotonicTime now) const {
  // Under a heavy load of small requests, large ones still get half of the bytes in flight.
  return window_.admits_size(in_flight_size_, now) ||
         (2 * in_flight_size_) + released_size_ < pending_append_size_;
}

void BulkScheduler::admit_first_request(MonotonicTime now) {
  --window_.waiting_request_count;
  in_flight_.splice(in_flight_.end(), waiting_, waiting_.begin());
  in_flight_.back().admission_time = now;
  in_flight_size_ += in_flight_.back().size;
}

void BulkScheduler::admit_requests() {
  const MonotonicTime now = loop_.get_monotonic_time();
  while (!in_flight_.empty() && *in_flight_.front().admission_time + kMaxFlightTime <= now) {
    in_flight_.front().is_released = true;
    in_flight_size_ -= in_flight_.front().size;
    released_size_ += in_flight_.front().size;
    released_.splice(released_.end(), in_flight_, in_flight_.begin());
  }
  while (!waiting_.empty() && has_capacity(now)) {
    admit_first_request(now);
    std::exchange(in_flight_.back().on_admitted, nullptr)();
  }
  if (!waiting_.empty())
    timer_->start_timer(*in_flight_.front().admission_time + kMaxFlightTime - now);
}

}  // namespace vrlog::kafka
