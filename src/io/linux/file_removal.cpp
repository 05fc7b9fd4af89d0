#include "io/linux/file_removal.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "io/linux/descriptor.h"
#include "io/linux/worker_pool.h"

namespace vrlog::io {
namespace {

constexpr off_t kStepSize = 2 << 20;
constexpr Duration kStepInterval = 10ms;
constexpr std::int64_t kMaxQueuedFileCount = 512;

// The kernel grants a write lease only on a file that has no other open descriptor.
bool is_last_reference(const Descriptor& file) {
  struct stat status{};
  // A broken lease raises SIGIO by default, which would end the process. SIGURG is ignored.
  return ::fstat(file.get(), &status) == 0 && status.st_nlink == 0 &&
         ::fcntl(file.get(), F_SETSIG, SIGURG) == 0 &&
         ::fcntl(file.get(), F_SETLEASE, F_WRLCK) == 0 &&
         ::fcntl(file.get(), F_SETLEASE, F_UNLCK) == 0;
}

bool has_spare_space(const Descriptor& file) {
  struct statvfs space{};
  return ::fstatvfs(file.get(), &space) == 0 && space.f_bavail > space.f_blocks / 10;
}

// Truncates unlinked files one at a time. Closing a file early frees its remainder at once.
class Truncator {
 public:
  ~Truncator() { is_stopping_ = true; }

  void add_file(Descriptor file, off_t size) {
    if (file_count_ >= std::min(kMaxQueuedFileCount, ::sysconf(_SC_OPEN_MAX) / 32)) return;
    ++file_count_;
    worker_.enqueue_task([this, file = std::move(file), size]() mutable {
      while (size > 0 && !is_stopping_ && has_spare_space(file)) {
        size = (size - 1) / kStepSize * kStepSize;
        if (::ftruncate(file.get(), size) != 0) break;
        std::this_thread::sleep_for(kStepInterval);
      }
      --file_count_;
    });
  }

 private:
  std::atomic<bool> is_stopping_ = false;
  std::atomic<std::int64_t> file_count_ = 0;
  WorkerPool worker_{"vrlog-truncate", 1};
};

}  // namespace

Result<> remove_path_gradually(const std::string& path) {
  Descriptor file(::open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (::remove(path.c_str()) != 0) return make_system_error("remove", path);
  const off_t size = file ? ::lseek(file.get(), 0, SEEK_END) : 0;
  // All shards use one disk, so they share the rate.
  static Truncator truncator;
  if (size > kStepSize && is_last_reference(file)) truncator.add_file(std::move(file), size);
  return {};
}

}  // namespace vrlog::io
