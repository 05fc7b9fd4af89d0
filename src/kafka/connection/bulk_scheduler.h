#pragma once

#include "base/lifetime.h"
#include "io/event_loop.h"
#include "kafka/bulk_queue.h"

namespace vrlog::kafka {

// One event loop's access to the BulkQueue. It delays large Produce requests while the node also
// serves light producers, whose appends would wait behind them in the WAL and on the peer
// connections. See journal/design/fair-scheduling.md.
class BulkScheduler {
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

    bool is_admitted() const { return is_admitted_; }

   private:
    void request_admission();
    void retry_admission();

    io::EventLoop& loop_;
    BulkQueue& queue_;
    Task on_admitted_;
    bool is_admitted_ = false;
    std::unique_ptr<io::Timer> retry_timer_;
    Lifetime lifetime_;
    const BulkQueue::RequestId id_;
  };

  BulkScheduler(io::EventLoop& loop, BulkQueue& queue) : loop_(loop), queue_(queue) {}

  void record_light_append(MonotonicTime now, Duration latency, std::uint32_t size) {
    ++traffic_.append_count;
    traffic_.delayed_count += latency > latency_limit_;
    traffic_.min_latency = std::min(traffic_.min_latency, latency);
    traffic_.byte_time += size * latency;
    if (now >= report_time_) report_traffic(now);
  }

 private:
  void report_traffic(MonotonicTime now);

  io::EventLoop& loop_;
  BulkQueue& queue_;
  LightTraffic traffic_;
  Duration latency_limit_ = Duration::max();
  MonotonicTime report_time_ = MonotonicTime::min();
};

}  // namespace vrlog::kafka
