#include "node/health/slow_state.h"

#include <algorithm>

namespace vrlog::node {
namespace {

constexpr Duration kDetectionDelay = 1s;
constexpr Duration kBandwidthTestDuration = 3s;
// The delay grows each time that the node is slow again within kMaxRecoveryDelay. Each change
// moves clients, while a long delay only leaves the primaries uneven.
constexpr int kRecoveryDelayFactor = 8;
constexpr Duration kMinRecoveryDelay = 10s;
constexpr Duration kMaxRecoveryDelay = 10min;

}  // namespace

void SlowState::record_comparison(SlowResource resource, Duration elapsed) {
  evidence_ = std::clamp(evidence_ + (resource == SlowResource::kNone ? -elapsed : elapsed),
                         Duration{}, kDetectionDelay);
  verdict_.healthy_duration += elapsed;
  if (is_slow()) {
    if (evidence_ >= kDetectionDelay / 2) verdict_.healthy_duration = {};
    if (verdict_.healthy_duration >= verdict_.recovery_delay && evidence_ == Duration{})
      clear_slow_resource();
  } else if (evidence_ == kDetectionDelay) {
    verdict_.resource = resource;
    if (std::exchange(verdict_.healthy_duration, {}) >= kMaxRecoveryDelay)
      verdict_.recovery_delay = {};
    verdict_.recovery_delay = std::clamp(kRecoveryDelayFactor * verdict_.recovery_delay,
                                         kMinRecoveryDelay, kMaxRecoveryDelay);
  }
}

void SlowState::clear_slow_resource() {
  if (is_slow()) verdict_.healthy_duration = {};
  verdict_.resource = SlowResource::kNone;
  evidence_ = {};
}

bool SlowState::should_test_bandwidth() const {
  return verdict_.resource == SlowResource::kNetwork &&
         verdict_.healthy_duration >= verdict_.recovery_delay - kBandwidthTestDuration;
}

}  // namespace vrlog::node
