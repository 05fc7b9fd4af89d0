#include "storage/wal_overlap.h"

#include <algorithm>
#include <utility>

namespace vrlog::storage {
namespace {

// The trials then have too few writes to determine the p99.
constexpr std::size_t kMaxWindowsPerTrial = 512;
constexpr Duration kMinWriteInterval = 125us;
// Overlap must repay its CPU time, and the delay of other users of the device.
constexpr double kMaxOverlapLatencyRatio = 0.85;

}  // namespace

void WalOverlapPolicy::record_write(Duration wait, Duration write_latency) {
  // The bound keeps one stall from suspending the overlap for long.
  mean_write_latency_ +=
      (std::min(write_latency, (2 * mean_write_latency_) + 1ms) - mean_write_latency_) / 8;
  latencies_.push_back(wait + write_latency);
  if (latencies_.size() < kWindowSize) return;
  const auto median = latencies_.begin() + (kWindowSize / 2);
  std::ranges::nth_element(latencies_, median);
  finish_window(*median);
  latencies_.clear();
}

Duration WalOverlapPolicy::get_write_interval() const {
  return std::max(kMinWriteInterval, mean_write_latency_ / kMaxWriteCount);
}

void WalOverlapPolicy::finish_window(Duration latency) {
  if (!std::exchange(is_trial_, false)) {
    last_latency_ = latency;
    // A rise means that the load or the device has changed, as when a volume is throttled.
    is_trial_ = ++window_count_ >= windows_per_trial_ || latency > 2 * winning_latency_;
    return;
  }
  const Duration overlapped = prefers_overlap_ ? last_latency_ : latency;
  const Duration serial = prefers_overlap_ ? latency : last_latency_;
  const bool is_overlap_better = overlapped < kMaxOverlapLatencyRatio * serial;
  windows_per_trial_ = is_overlap_better == prefers_overlap_
                           ? std::min(16 * windows_per_trial_, kMaxWindowsPerTrial)
                           : 1;
  prefers_overlap_ = is_overlap_better;
  winning_latency_ = is_overlap_better ? overlapped : serial;
  window_count_ = 0;
}

}  // namespace vrlog::storage
