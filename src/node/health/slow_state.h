#pragma once

#include "base/time.h"
#include "node/health/messages.h"

namespace vrlog::node {

// Debounces the results of find_slow_resource.
class SlowState {
 public:
  // resource was the result for the last `elapsed`.
  void record_comparison(SlowResource resource, Duration elapsed);
  void clear_slow_resource();

  SlowResource get_slow_resource() const { return resource_; }
  bool is_slow() const { return resource_ != SlowResource::kNone; }
  // True for long enough before a recovery that a failing test prevents it.
  bool should_test_bandwidth() const;

 private:
  SlowResource resource_ = SlowResource::kNone;
  // Grows while comparisons find the node slow, and shrinks otherwise.
  Duration evidence_{};
  // Since evidence_ was last significant, or since the recovery.
  Duration healthy_duration_{};
  // Zero until the node has been slow.
  Duration recovery_delay_{};
};

}  // namespace vrlog::node
