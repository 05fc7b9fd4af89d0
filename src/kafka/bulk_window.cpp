#include "kafka/bulk_window.h"

#include <utility>

namespace vrlog::kafka {
namespace {

constexpr Duration kMaxQueueingDelay = 4ms;
constexpr std::size_t kMaxSize = std::size_t{1} << 30U;

}  // namespace

void BulkWindow::record_latencies(LatencyRange latencies, MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  latencies_.add_range(latencies);
  if (now < interval_end_.load()) return;
  const auto [min_latency, max_latency] = std::exchange(latencies_, {});
  // The estimate rises slowly, so that it follows a slower disk but not a standing queue.
  const Duration previous_base = base_latency_.value_or(min_latency);
  base_latency_ = std::min(min_latency, previous_base + ((min_latency - previous_base) / 64));
  if (now >= interval_end_.load() + kActivityTimeout) {
    size_ = kMinSize;
  } else if (max_latency > *base_latency_ + std::max(kMaxQueueingDelay, *base_latency_)) {
    size_ = std::max(kMinSize, size_ / 2);
  } else if (waiting_request_count > 0) {
    size_ = std::min(kMaxSize, size_ + (size_ / 8));
  }
  interval_end_ = now + kAdjustmentInterval;
}

}  // namespace vrlog::kafka
