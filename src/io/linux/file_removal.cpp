#include "io/linux/file_removal.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <map>
#include <mutex>

#include "io/linux/descriptor.h"
#include "io/linux/worker_pool.h"

namespace vrlog::io {
namespace {

constexpr off_t kMaxImmediateSize = 1 << 20;
constexpr off_t kStepSize = 256 << 10;
constexpr Duration kPollInterval = 20ms;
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

// Truncates unlinked files one at a time. Closing a file early frees its remainder at once.
class Truncator {
 public:
  ~Truncator() { is_stopping_ = true; }

  void add_file(Descriptor file, off_t size) {
    // All devices share the descriptors of the process.
    static std::atomic<std::int64_t> total_file_count = 0;
    if (total_file_count >= std::min(kMaxQueuedFileCount, ::sysconf(_SC_OPEN_MAX) / 32)) return;
    if (!worker_.reserve_thread()) return;
    ++file_count_;
    ++total_file_count;
    initial_backlog_size_ = backlog_size_ += size;
    worker_.enqueue_task([this, file = std::move(file), size] {
      backlog_size_ -= truncate_file(file, size);
      --file_count_;
      --total_file_count;
    });
  }

 private:
  // Returns the size that remains.
  off_t truncate_file(const Descriptor& file, off_t size) {
    for (off_t allowed_size = size; size > 0 && !is_stopping_;) {
      struct statvfs space{};
      if (::fstatvfs(file.get(), &space) != 0 || space.f_bavail <= space.f_blocks / 10) break;
      const std::int64_t rate =
          compute_truncation_rate({file_count_, backlog_size_, initial_backlog_size_},
                                  static_cast<std::int64_t>(space.f_bavail * space.f_frsize));
      allowed_size = std::max<off_t>(allowed_size - (rate / (1s / kPollInterval)), 0);
      const off_t new_size = (allowed_size + kStepSize - 1) / kStepSize * kStepSize;
      if (new_size < size) {
        if (::ftruncate(file.get(), new_size) != 0) break;
        backlog_size_ -= std::exchange(size, new_size) - new_size;
      }
      std::this_thread::sleep_for(kPollInterval);
    }
    return size;
  }

  std::atomic<bool> is_stopping_ = false;
  std::atomic<std::int64_t> file_count_ = 0;
  std::atomic<off_t> backlog_size_ = 0;
  std::atomic<off_t> initial_backlog_size_ = 0;
  WorkerPool worker_{"vrlog-truncate", 1};
};

Descriptor open_for_truncation(const std::string& path) {
  return Descriptor(::open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
}

// The shards share the rate of each device, and a hung device delays no other.
Truncator& get_truncator(dev_t device) {
  static std::mutex mutex;
  static std::map<dev_t, Truncator> truncators;
  const std::lock_guard lock(mutex);
  return truncators[device];
}

void free_unlinked_file(Descriptor file, off_t max_immediate_size) {
  const off_t size = file ? ::lseek(file.get(), 0, SEEK_END) : 0;
  struct stat status{};
  if (size > max_immediate_size && is_last_reference(file) && ::fstat(file.get(), &status) == 0)
    get_truncator(status.st_dev).add_file(std::move(file), size);
}

}  // namespace

std::int64_t compute_truncation_rate(const RemovalBacklog& backlog, std::int64_t available_size) {
  constexpr std::int64_t kMinRate = 4 << 20;
  constexpr std::int64_t kDrainSeconds = 120;
  constexpr std::int64_t kRatePerSquaredFileCount = 64 << 10;
  // The last two terms bound the open descriptors, and the space that the backlog withholds.
  return std::max({kMinRate, backlog.initial_size / kDrainSeconds,
                   backlog.file_count * backlog.file_count * kRatePerSquaredFileCount,
                   backlog.size - (available_size / 16)});
}

Result<> remove_path_gradually(const std::string& path) {
  Descriptor file = open_for_truncation(path);
  if (::remove(path.c_str()) != 0) return make_system_error("remove", path);
  free_unlinked_file(std::move(file), kMaxImmediateSize);
  return {};
}

int replace_path_gradually(const std::string& from, const std::string& to) {
  // Smaller files, such as the metadata, are replaced too often to wait in the backlog.
  constexpr off_t kMaxImmediateReplacedSize = 8 << 20;
  Descriptor file = open_for_truncation(to);
  if (::rename(from.c_str(), to.c_str()) != 0) return errno;
  free_unlinked_file(std::move(file), kMaxImmediateReplacedSize);
  return 0;
}

}  // namespace vrlog::io
