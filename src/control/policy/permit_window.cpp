#include "control/policy/permit_window.h"

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace vrlog::control {
namespace {

constexpr Duration kSampleInterval = 100ms;
// An upgrade costs the control primary a few milliseconds, but only after its boot. At this pace,
// the upgrades that precede the first late heartbeat take about one core.
constexpr std::size_t kLimitIncrement = 32;
// Keeps one slow machine from deciding the mean.
constexpr Duration kMaxDelay = 50ms;
constexpr Duration kMaxBaselineDelay = kMaxDelay / 3;
constexpr Duration kDelayTolerance = 5ms;
constexpr int kBaselineSampleCount = 64;
// An upgrade that takes longer waits for something, and causes no load.
constexpr Duration kUpgradeLifetime = 10s;

}  // namespace

void PermitWindow::record_heartbeat_delay(Duration delay) {
  total_delay_ += std::min(delay, kMaxDelay);
  ++heartbeat_count_;
}

void PermitWindow::adjust_limit(MonotonicTime now, bool is_rolling) {
  if (now < sample_end_time_) return;
  sample_end_time_ = now + kSampleInterval;
  std::erase_if(grant_times_,
                [now](const auto& entry) { return now - entry.second > kUpgradeLifetime; });
  if (heartbeat_count_ == 0) return;
  const Duration delay = std::exchange(total_delay_, {}) / std::exchange(heartbeat_count_, 0);
  if (!is_rolling) {
    baseline_delay_ = std::min(
        kMaxBaselineDelay, baseline_delay_ + ((delay - baseline_delay_) / kBaselineSampleCount));
    limit_ = kMinLimit;
  } else if (delay <= baseline_delay_ + std::max(baseline_delay_, kDelayTolerance)) {
    if (is_full()) limit_ += kLimitIncrement;
  } else if (limit_ > kMinLimit) {
    limit_ = std::max(kMinLimit, limit_ / 2);
    log_info("event=upgrade_limit_lowered limit={} delay_us={} baseline_delay_us={}", limit_,
             delay / 1us, baseline_delay_ / 1us);
  }
}

}  // namespace vrlog::control
