#include "kafka/bulk_window.h"

#include <algorithm>
#include <utility>

namespace vrlog::kafka {
namespace {

constexpr Duration kMaxQueueingDelay = 6ms;
constexpr std::size_t kMaxSize = std::size_t{1} << 30U;
// Large requests are in flight for at least this part of the time, whatever delays light ones.
constexpr std::size_t kMaxPacingDivisor = 4;
// Less frequent light appends do not justify an idle disk.
constexpr Duration kPacingTimeout = 3 * BulkWindow::kAdjustmentInterval;

}  // namespace

void BulkWindow::record_traffic(const LightTraffic& traffic, bool has_waiting_requests,
                                MonotonicTime now) {
  traffic_.append_count += traffic.append_count;
  traffic_.delayed_count += traffic.delayed_count;
  traffic_.min_latency = std::min(traffic_.min_latency, traffic.min_latency);
  traffic_.byte_time += traffic.byte_time;
  const Duration interval = adjustment_time_ ? now - *adjustment_time_ : kActivityTimeout;
  if (interval < kAdjustmentInterval) return;
  adjustment_time_ = now;
  const LightTraffic total = std::exchange(traffic_, {});
  // The estimate rises slowly, so that it follows a slower disk but not a standing queue.
  const Duration previous = base_latency_.value_or(total.min_latency);
  base_latency_ = std::min(total.min_latency, previous + ((total.min_latency - previous) / 64));
  if (interval >= kActivityTimeout) {
    size_ = kUnpacedSize;
  } else if (100 * total.delayed_count > total.append_count) {
    size_ /= 2;
  } else if (has_waiting_requests || size_ < kUnpacedSize) {
    size_ += size_ / 8;
  }
  // Under a heavy load of small requests, large ones still get half of the bytes in flight.
  const auto light_size = static_cast<std::size_t>(total.byte_time / interval);
  size_ = std::clamp(std::max(size_, light_size), kUnpacedSize / kMaxPacingDivisor, kMaxSize);
}

bool BulkWindow::admits_size(std::size_t charged_size, MonotonicTime now) const {
  return charged_size < std::max(size_, kUnpacedSize) || !adjustment_time_ ||
         now >= *adjustment_time_ + kActivityTimeout;
}

Duration BulkWindow::get_idle_time(Duration flight_time, MonotonicTime now) const {
  if (size_ >= kUnpacedSize || now >= *adjustment_time_ + kPacingTimeout) return {};
  return flight_time * (kUnpacedSize - size_) / size_;
}

Duration BulkWindow::get_latency_limit() const {
  return base_latency_ ? *base_latency_ + std::max(kMaxQueueingDelay, *base_latency_)
                       : Duration::max();
}

}  // namespace vrlog::kafka
