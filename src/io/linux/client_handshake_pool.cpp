#include "io/linux/client_handshake_pool.h"

#include "io/linux/process_limits.h"

namespace vrlog::io {
namespace {

// The affinity and the CPU quota of a running process can change.
constexpr Duration kCoreCountInterval = 1s;

std::shared_ptr<WorkerPool> get_shared_pool() {
  static std::mutex mutex;
  static std::weak_ptr<WorkerPool> weak_pool;
  const std::lock_guard lock(mutex);
  std::shared_ptr<WorkerPool> pool = weak_pool.lock();
  if (!pool) {
    pool = std::make_shared<WorkerPool>("vrlog-tls", 1, ThreadClass::kComputation);
    weak_pool = pool;
  }
  return pool;
}

// Runs on a worker, because it reads files.
void update_thread_limit(WorkerPool& pool) {
  static std::atomic<MonotonicTime> next_update_time;
  const MonotonicTime now = std::chrono::steady_clock::now();
  if (now < next_update_time.load() || pool.count_waiting_tasks() == 0) return;
  next_update_time = now + kCoreCountInterval;
  pool.set_max_thread_count(std::max<std::size_t>(count_usable_cores() / 2, 1));
}

}  // namespace

ClientHandshakePool::ClientHandshakePool() : pool_(get_shared_pool()) {}

ClientHandshakePool::~ClientHandshakePool() {
  guard_->is_cancelled = true;
  const std::lock_guard lock(guard_->mutex);
}

Task ClientHandshakePool::guard_task(Task task) const {
  return [&pool = *pool_, guard = guard_, task = std::move(task)]() mutable {
    update_thread_limit(pool);
    const std::shared_lock lock(guard->mutex);
    if (!guard->is_cancelled) task();
  };
}

}  // namespace vrlog::io
