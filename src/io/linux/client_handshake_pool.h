#pragma once

#include <atomic>
#include <shared_mutex>

#include "io/linux/worker_pool.h"

namespace vrlog::io {

// One event loop's access to the threads that run the TLS handshakes of the clients of all loops.
// They use at most half of the cores, so that a loop that wakes in a burst finds a free one.
class ClientHandshakePool {
 public:
  ClientHandshakePool();
  // Waits for this loop's running tasks and cancels its others.
  ~ClientHandshakePool();

  WorkerPool& get_pool() { return *pool_; }
  // Every task for get_pool() must be wrapped with it.
  Task guard_task(Task task) const;

 private:
  struct Guard {
    std::shared_mutex mutex;
    std::atomic<bool> is_cancelled = false;
  };

  const std::shared_ptr<WorkerPool> pool_;
  const std::shared_ptr<Guard> guard_ = std::make_shared<Guard>();
};

}  // namespace vrlog::io
