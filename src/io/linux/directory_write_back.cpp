#include "io/linux/directory_write_back.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <map>
#include <mutex>

#include "io/linux/descriptor.h"
#include "io/linux/worker_pool.h"

namespace vrlog::io {
namespace {

struct DeviceState {
  DirectoryCounter counter;
  WorkerPool worker{"vrlog-syncfs", 1};
};

}  // namespace

bool DirectoryCounter::record_creation(MonotonicTime now) {
  if (count_ == 0 || now - start_time_ > kMaxBurstDuration) {
    start_time_ = now;
    count_ = 0;
  }
  count_ = (count_ + 1) % kBurstCount;
  return count_ == 0;
}

void report_new_directory(const std::string& path) {
  static std::mutex mutex;
  static std::map<dev_t, DeviceState> devices;
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return;
  const std::lock_guard lock(mutex);
  DeviceState& device = devices[status.st_dev];
  // A sync that has not started yet covers this burst too.
  if (!device.counter.record_creation(std::chrono::steady_clock::now()) ||
      device.worker.count_waiting_tasks() > 0 || !device.worker.reserve_thread())
    return;
  device.worker.enqueue_task([path] {
    // A file's own sync still reports an error of this write-back.
    const Descriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (directory) ::syncfs(directory.get());
  });
}

}  // namespace vrlog::io
