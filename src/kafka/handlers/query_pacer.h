#pragma once

#include <algorithm>

#include "base/time.h"

namespace vrlog::kafka {

// Divides the queries of one request into bursts, between which the event loops of their replicas
// serve other requests. See journal/design/wide-fetches.md.
//
// A burst follows once half of the previous one is answered, or after a timeout. Each timeout
// enlarges the bursts, so partitions that do not answer delay the others little.
class QueryPacer {
 public:
  // For partitions that may be idle, whose confirmation wakes all their replicas.
  static QueryPacer create_for_scan(std::size_t query_count) {
    return {query_count <= kMaxUndividedCount ? kMaxUndividedCount : 32, 10ms};
  }
  // For partitions that have just changed. Their number follows the append rate, so the consumer
  // would fall behind if the bursts depended on a long round trip.
  static QueryPacer create_for_changes() { return {kMaxUndividedCount, 2ms}; }

  // Returns how many queries to start. pending_count is the number that are in flight.
  std::size_t start_burst(std::size_t pending_count, MonotonicTime now) {
    if (!is_burst_answered(pending_count)) {
      late_count_ = pending_count;
      burst_size_ += kBurstSizeIncrement;
    }
    late_count_ = std::min(late_count_, pending_count);
    burst_time_ = now;
    next_burst_time_ = now + timeout_;
    return burst_size_;
  }

  // Call it after each answer.
  Duration plan_next_burst(std::size_t pending_count, MonotonicTime now) {
    // A burst that took long has kept the replicas busy, so they get about as much time for others.
    if (is_burst_answered(pending_count)) {
      const Duration pause = std::max(now - burst_time_ - kMaxLatencyWithoutPause, Duration{});
      next_burst_time_ = std::min(next_burst_time_, now + pause);
    }
    return std::max(next_burst_time_ - now, Duration{});
  }

  MonotonicTime get_burst_time() const { return burst_time_; }

 private:
  static constexpr std::size_t kMaxUndividedCount = 128;
  static constexpr Duration kMaxLatencyWithoutPause = 1ms;
  static constexpr std::size_t kBurstSizeIncrement = 32;

  QueryPacer(std::size_t burst_size, Duration timeout)
      : burst_size_(burst_size), timeout_(timeout) {}

  bool is_burst_answered(std::size_t pending_count) const {
    return pending_count <= late_count_ + (burst_size_ / 2);
  }

  std::size_t burst_size_;
  Duration timeout_;
  // The queries in flight for which no burst waits.
  std::size_t late_count_ = 0;
  MonotonicTime burst_time_;
  MonotonicTime next_burst_time_;
};

}  // namespace vrlog::kafka
