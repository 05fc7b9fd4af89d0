#pragma once

#include "base/time.h"
#include "node/health/messages.h"

namespace vrlog::node {

// Debounces the results of find_slow_resource.
class SlowState {
 public:
  struct Verdict {
    SlowResource resource = SlowResource::kNone;
    // Since the evidence was last significant, or since the recovery.
    Duration healthy_duration{};
    // Zero until the node has been slow.
    Duration recovery_delay{};
  };

  SlowState() = default;
  explicit SlowState(const Verdict& verdict) : verdict_(verdict) {}

  const Verdict& get_verdict() const { return verdict_; }
  // resource was the result for the last `elapsed`.
  void record_comparison(SlowResource resource, Duration elapsed);
  void clear_slow_resource();

  SlowResource get_slow_resource() const { return verdict_.resource; }
  bool is_slow() const { return verdict_.resource != SlowResource::kNone; }
  // True for long enough before a recovery that a failing test prevents it.
  bool should_test_bandwidth() const;

 private:
  Verdict verdict_;
  // Grows while comparisons find the node slow, and shrinks otherwise.
  Duration evidence_{};
};

}  // namespace vrlog::node
