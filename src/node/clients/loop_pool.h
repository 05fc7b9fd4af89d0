#pragma once

#include <absl/functional/function_ref.h>

#include "io/event_loop.h"
#include "io/loop_load.h"

namespace vrlog::node {

// The event loops of one node, in the order of their creation.
class LoopPool {
 public:
  virtual ~LoopPool() = default;

  // The number of loops that can run at the same time. It may change.
  virtual std::size_t get_core_count() = 0;
  // Creates a loop, passes it to initialize, and then runs it. It calls nothing if it fails.
  virtual Result<> add_loop(absl::FunctionRef<void(io::EventLoop&)> initialize) = 0;
  virtual io::LoopLoad get_load(std::size_t loop_index) = 0;
};

}  // namespace vrlog::node
