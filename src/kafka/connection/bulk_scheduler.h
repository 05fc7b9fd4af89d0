#pragma once

#include <list>

#include "io/event_loop.h"
#include "kafka/bulk_window.h"

namespace vrlog::kafka {

// Limits the bytes of large Produce requests that one event loop has in flight while it also serves
// light producers, whose appends would wait behind them in the WAL and on the peer connections.
// Connections take turns. See journal/fair-scheduling.md.
class BulkScheduler {
  struct Entry {
    std::size_t size = 0;
    Task on_admitted;
    std::optional<MonotonicTime> admission_time;
    bool is_released = false;
  };

 public:
  static constexpr std::size_t kMinRequestSize = 128 * 1024;
  // A producer is light if it has sent no request of kMinRequestSize for this long.
  static constexpr Duration kActivityTimeout = BulkWindow::kActivityTimeout;

  // One request's position in the queue, and then its part of the window, until it is destroyed.
  class Ticket {
   public:
    // on_admitted runs in a later iteration, unless is_admitted() is true at once.
    Ticket(BulkScheduler& scheduler, std::size_t size, Task on_admitted);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    bool is_admitted() const { return entry_->admission_time.has_value(); }

   private:
    BulkScheduler& scheduler_;
    std::list<Entry>::iterator entry_;
  };

  // pending_append_size counts the uncommitted bytes of all producers.
  BulkScheduler(io::EventLoop& loop, BulkWindow& window, const std::uint64_t& pending_append_size)
      : loop_(loop), window_(window), pending_append_size_(pending_append_size) {}

  void record_light_append(MonotonicTime now, Duration latency) {
    latencies_.add_range({latency, latency});
    if (now < interval_end_) return;
    interval_end_ = now + BulkWindow::kAdjustmentInterval;
    window_.record_latencies(std::exchange(latencies_, {}), now);
  }

 private:
  bool has_capacity(MonotonicTime now) const;
  void admit_first_request(MonotonicTime now);
  void admit_requests();

  io::EventLoop& loop_;
  BulkWindow& window_;
  const std::uint64_t& pending_append_size_;
  // Each entry moves through these lists in order.
  std::list<Entry> waiting_;
  std::list<Entry> in_flight_;
  std::list<Entry> released_;
  std::size_t in_flight_size_ = 0;
  std::size_t released_size_ = 0;

  MonotonicTime interval_end_ = MonotonicTime::min();
  BulkWindow::LatencyRange latencies_;
  std::unique_ptr<io::Timer> timer_ = loop_.create_timer([this] { admit_requests(); });
};

}  // namespace vrlog::kafka
