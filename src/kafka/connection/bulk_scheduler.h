#pragma once

#include <list>

#include "io/event_loop.h"

namespace vrlog::kafka {

// Limits the bytes of large Produce requests that one event loop has in flight while it also serves
// light producers, whose appends would wait behind them in the WAL and on the peer connections.
// Connections take turns. The window grows while the light producers see no queueing delay.
// See journal/fair-scheduling.md.
class BulkScheduler {
  struct Entry {
    std::size_t size = 0;
    Task on_admitted;
    std::optional<MonotonicTime> admission_time;
    bool is_released = false;
  };

 public:
  static constexpr std::size_t kMinRequestSize = 128 * 1024;
  // A producer is light if it has sent no request of kMinRequestSize for this long. The window
  // applies for this long after its append.
  static constexpr Duration kActivityTimeout = 5s;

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
  BulkScheduler(io::EventLoop& loop, const std::uint64_t& pending_append_size)
      : loop_(loop), pending_append_size_(pending_append_size) {}

  void record_light_append(MonotonicTime now, Duration latency) {
    min_latency_ = std::min(min_latency_, latency);
    max_latency_ = std::max(max_latency_, latency);
    if (now >= interval_end_) adjust_window(now);
  }

 private:
  static constexpr std::size_t kMinWindowSize = 512 * 1024;

  bool has_capacity(MonotonicTime now) const;
  void admit_first_request(MonotonicTime now);
  void admit_requests();
  void adjust_window(MonotonicTime now);

  io::EventLoop& loop_;
  const std::uint64_t& pending_append_size_;
  // Each entry moves through these lists in order.
  std::list<Entry> waiting_;
  std::list<Entry> in_flight_;
  std::list<Entry> released_;
  std::size_t in_flight_size_ = 0;
  std::size_t released_size_ = 0;
  std::size_t window_size_ = kMinWindowSize;

  MonotonicTime interval_end_ = MonotonicTime::min();
  // Of the light appends in the current interval.
  Duration min_latency_ = Duration::max();
  Duration max_latency_{};
  // Estimates the latency of a light append that waits for nothing.
  std::optional<Duration> base_latency_;
  std::unique_ptr<io::Timer> timer_ = loop_.create_timer([this] { admit_requests(); });
};

}  // namespace vrlog::kafka
