#pragma once

#include "io/volatile_memory.h"
#include "node/health/slow_state.h"

namespace vrlog::node {

// Passes a SlowState to the next process on this machine. A slow node would otherwise take its
// primaries and clients back after each upgrade, and lose them again.
class StoredSlowState {
 public:
  // Stores nothing.
  StoredSlowState() = default;
  // The same if memory is unavailable. Only one process at a time can have the state.
  StoredSlowState(io::VolatileMemory& memory, const std::string& data_directory);

  // Returns the initial state unless a process has saved another one shortly before now.
  SlowState load_state(MonotonicTime now) const;
  void save_state(const SlowState& state, MonotonicTime now);

 private:
  std::unique_ptr<io::VolatileRegion> region_;
  std::span<std::uint64_t> words_;
};

}  // namespace vrlog::node
