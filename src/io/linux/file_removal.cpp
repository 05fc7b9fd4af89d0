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

// Faster discards show in the p99 of WAL writes; see journal/background-disk-work.md.
constexpr off_t kStepSize = 1 << 20;
constexpr Duration kStepInterval = 20ms;
// A step grows by kStepSize for each such backlog, so deletion keeps up with any append rate.
constexpr off_t kBacklogPerStep = off_t{4} << 30;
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
    backlog_size_ += size;
    worker_.enqueue_task([this, file = std::move(file), size] {
      for (off_t end = size; end > 0 && !is_stopping_ && has_spare_space(file);) {
        const off_t extra_step_count = backlog_size_ / kBacklogPerStep;
        end = std::max<off_t>(((end - 1) / kStepSize) - extra_step_count, 0) * kStepSize;
        if (::ftruncate(file.get(), end) != 0) break;
        std::this_thread::sleep_for(kStepInterval);
      }
      backlog_size_ -= size;
      --file_count_;
    });
  }

 private:
  std::atomic<bool> is_stopping_ = false;
  std::atomic<std::int64_t> file_count_ = 0;
  std::atomic<off_t> backlog_size_ = 0;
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
