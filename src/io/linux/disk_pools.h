#pragma once

#include <array>

#include "io/linux/worker_pool.h"

namespace vrlog::io {

// The worker threads of each DiskPriority.
class DiskPools {
 public:
  Result<> reserve_threads() {
    for (WorkerPool& pool : pools_) TRY(pool.reserve_thread());
    return {};
  }

  std::unique_ptr<DiskQueue> create_queue(DiskPriority priority, EventLoop& loop) {
    return create_serial_queue(pools_.at(static_cast<std::size_t>(priority)), loop);
  }

 private:
  std::array<WorkerPool, 8> pools_{{{"vrlog-durable", 16, ThreadClass::kDurableWriter},
                                    {"vrlog-read", 4},
                                    {"vrlog-bulk", 4, ThreadClass::kBulkWriter},
                                    {"vrlog-codec", 2},
                                    {"vrlog-segment", 4, ThreadClass::kBulkWriter},
                                    {"vrlog-snapshot", 1, ThreadClass::kComputation},
                                    {"vrlog-inflate", 2, ThreadClass::kBulkComputation},
                                    {"vrlog-compact", 1, ThreadClass::kBulkComputation}}};
};

}  // namespace vrlog::io
