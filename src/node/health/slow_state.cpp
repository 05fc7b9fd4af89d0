#include "node/health/slow_state.h"

#include <algorithm>

namespace vrlog::node {
namespace {

constexpr Duration kDetectionDelay = 1s;
constexpr Duration kBandwidthTestDuration = 3s;
// The delay doubles each time that the node is slow again within kMaxRecoveryDelay.
constexpr Duration kMinRecoveryDelay = 10s;
constexpr Duration kMaxRecoveryDelay = 10min;

}  // namespace

void SlowState::record_comparison(SlowResource resource, Duration elapsed) {
  evidence_ = std::clamp(evidence_ + (resource == SlowResource::kNone ? -elapsed : elapsed),
                         Duration{}, kDetectionDelay);
  healthy_duration_ += elapsed;
  if (is_slow()) {
    if (evidence_ >= kDetectionDelay / 2) healthy_duration_ = {};
    if (healthy_duration_ >= recovery_delay_ && evidence_ == Duration{}) clear_slow_resource();
  } else if (evidence_ == kDetectionDelay) {
    resource_ = resource;
    if (std::exchange(healthy_duration_, {}) >= kMaxRecoveryDelay) recovery_delay_ = {};
    recovery_delay_ = std::clamp(2 * recovery_delay_, kMinRecoveryDelay, kMaxRecoveryDelay);
  }
}

void SlowState::clear_slow_resource() {
  if (is_slow()) healthy_duration_ = {};
  resource_ = SlowResource::kNone;
  evidence_ = {};
}

bool SlowState::should_test_bandwidth() const {
  return resource_ == SlowResource::kNetwork &&
         healthy_duration_ >= recovery_delay_ - kBandwidthTestDuration;
}

}  // namespace vrlog::node
