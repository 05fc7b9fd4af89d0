#include <fcntl.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <filesystem>
#include <thread>

#include "io/linux/directory_write_back.h"
#include "io/linux/file_removal.h"
#include "io/linux/linux_event_loop.h"
#include "io/linux/linux_file.h"

namespace vrlog::io {
namespace {

// Records and credentials are private to the node's user.
constexpr mode_t kFileMode = 0600;
constexpr mode_t kDirectoryMode = 0700;

// A file that the node may not use is intact, so the error must never be taken for damage.
tl::unexpected<Error> make_path_error(std::string_view operation, const std::string& path,
                                      int error_number = errno) {
  auto error = make_system_error(operation, path, error_number);
  if (error_number != EACCES && error_number != EPERM && error_number != EROFS) return error;
  return make_error(
      ErrorCode::kRefused, ErrorCause::kStoredFile, "{}; {}", error.value().message,
      error_number == EROFS
          ? "mount the file system read-write"
          : fmt::format("correct the owner (chown -R {}) and the permissions", ::geteuid()));
}

Result<> check_status(int status, std::string_view operation, const std::string& path) {
  if (status != 0) return make_path_error(operation, path);
  return {};
}

// Returns false unless error_number is a lack of descriptors. The caller then tries again, so
// that the node sees a slow disk and not a failed one.
bool wait_for_descriptor(int error_number, const std::string& path) {
  constexpr Duration kRetryDelay = 20ms;
  if (error_number != EMFILE && error_number != ENFILE) return false;
  // This records the problem.
  std::ignore = make_system_error("open", path, error_number);
  std::this_thread::sleep_for(kRetryDelay);
  return true;
}

Result<Descriptor> open_path(const std::string& path, int flags) {
  while (true) {
    if (Descriptor file(::open(path.c_str(), flags, kFileMode)); file) return file;
    if (errno == EINVAL && (flags & O_DIRECT) != 0 && (flags & O_RDWR) != 0) {
      return make_error(ErrorCode::kRefused,
                        "open {}: its file system lacks O_DIRECT; use ext4 or XFS", path);
    }
    if (!wait_for_descriptor(errno, path)) return make_path_error("open", path);
  }
}

Result<Descriptor> open_directory(const std::string& path) {
  return open_path(path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
}

// btrfs then overwrites the file in place, which needs no free space. It has no effect on a file
// that has data, or on other file systems.
void disable_copy_on_write(const Descriptor& file) {
  int flags = 0;
  if (::lseek(file.get(), 0, SEEK_END) > 0 || ::ioctl(file.get(), FS_IOC_GETFLAGS, &flags) != 0)
    return;
  flags |= FS_NOCOW_FL;
  ::ioctl(file.get(), FS_IOC_SETFLAGS, &flags);
}

Result<> wait_for_earlier_writes(const Descriptor& file, const std::string& path) {
  constexpr Duration kTimeout = 60s;
  constexpr Duration kPollInterval = 2ms;
  for (Duration waited{}; waited < kTimeout; waited += kPollInterval) {
    struct flock lock{.l_type = F_WRLCK};
    if (::fcntl(file.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return {};
    std::this_thread::sleep_for(kPollInterval);
  }
  return make_error(ErrorCode::kIo, "open {}: another process still writes to it after {} s", path,
                    kTimeout / 1s);
}

struct LinuxDirectoryLock final : DirectoryLock {
  Descriptor directory;
};

class LinuxDisk final : public Disk {
 public:
  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenOptions options) override {
    const int flags = O_CLOEXEC | (options.is_writable ? O_RDWR : O_RDONLY) |
                      (options.should_create ? O_CREAT : 0) | (options.is_direct ? O_DIRECT : 0) |
                      (options.is_synchronous ? O_DSYNC : 0);
    Descriptor file = TRY(open_path(path, flags));
    if (options.should_create && options.is_direct) disable_copy_on_write(file);
    if (options.is_writable && options.is_direct) TRY(wait_for_earlier_writes(file, path));
    if (!options.should_read_ahead) ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
    return std::make_unique<LinuxFile>(std::move(file), path);
  }

  Result<> rename_path(const std::string& from, const std::string& to) override {
    const int error_number = replace_path_gradually(from, to);
    if (error_number != 0) return make_path_error("rename", from, error_number);
    return {};
  }

  Result<> exchange_paths(const std::string& first, const std::string& second) override {
    const int status =
        ::renameat2(AT_FDCWD, first.c_str(), AT_FDCWD, second.c_str(), RENAME_EXCHANGE);
    if (status != 0 && (errno == EINVAL || errno == ENOSYS || errno == EXDEV))
      return make_error(ErrorCode::kUnavailable, "path={} cannot be exchanged", second);
    return check_status(status, "exchange", second);
  }

  Result<> remove_path(const std::string& path) override { return remove_path_gradually(path); }

  Result<> create_directory(const std::string& path) override {
    TRY(check_status(::mkdir(path.c_str(), kDirectoryMode), "create directory", path));
    report_new_directory(path);
    return {};
  }

  Result<> sync_directory(const std::string& path) override {
    const Descriptor directory = TRY(open_directory(path));
    return check_status(::fsync(directory.get()), "sync", path);
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    while (true) {
      try {
        std::vector<std::string> names;
        for (const auto& entry : std::filesystem::directory_iterator(path)) {
          names.push_back(entry.path().filename());
        }
        std::ranges::sort(names);
        return names;
      } catch (const std::filesystem::filesystem_error& error) {
        const int error_number = error.code().value();
        if (!wait_for_descriptor(error_number, path))
          return make_path_error("list", path, error_number);
      }
    }
  }

  Result<std::unique_ptr<DirectoryLock>> lock_directory(const std::string& path) override {
    auto lock = std::make_unique<LinuxDirectoryLock>();
    lock->directory = TRY(open_directory(path));
    TRY(check_status(::flock(lock->directory.get(), LOCK_EX | LOCK_NB), "lock", path));
    return lock;
  }

  Result<DiskSpace> get_space(const std::string& path) override {
    struct statvfs status{};
    TRY(check_status(::statvfs(path.c_str(), &status), "get free space of", path));
    return DiskSpace{.total_bytes = status.f_blocks * status.f_frsize,
                     .available_bytes = status.f_bavail * status.f_frsize,
                     .total_inodes = status.f_files,
                     .available_inodes = status.f_favail};
  }

  void wait_before_retry(Duration delay) override { std::this_thread::sleep_for(delay); }
};

}  // namespace

Result<std::size_t> LinuxFile::read_at(std::uint64_t position, MutableBytes output) {
  std::size_t size = 0;
  while (size < output.size()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::pread(descriptor_.get(), &output[size], output.size() - size,
                                   static_cast<off_t>(position + size)));
    if (count < 0) return make_system_error("read", path_);
    if (count == 0) break;
    size += count;
  }
  return size;
}

Result<> LinuxFile::write_at(std::uint64_t position, Bytes bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        ::pwrite(descriptor_.get(), bytes.data(), bytes.size(), static_cast<off_t>(position)));
    if (count < 0 && errno == EINVAL) {
      return make_error(ErrorCode::kRefused, ErrorCause::kStoredFile,
                        "write {}: Invalid argument; the device must accept direct writes of 4 KiB",
                        path_);
    }
    if (count <= 0) return make_system_error("write", path_, count == 0 ? EIO : errno);
    bytes = bytes.subspan(count);
    position += count;
  }
  return {};
}

Result<> LinuxFile::sync_data() {
  return check_status(::fdatasync(descriptor_.get()), "sync", path_);
}

Result<> LinuxFile::write_back(std::uint64_t position, std::uint64_t size) {
  return check_status(
      ::sync_file_range(descriptor_.get(), static_cast<off_t>(position), static_cast<off_t>(size),
                        SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER),
      "write back", path_);
}

void LinuxFile::release_cache(std::uint64_t end_position) {
  if (end_position > 0) {
    ::posix_fadvise(descriptor_.get(), 0, static_cast<off_t>(end_position), POSIX_FADV_DONTNEED);
  }
}

Result<> LinuxFile::set_size(std::uint64_t size) {
  return check_status(::ftruncate(descriptor_.get(), static_cast<off_t>(size)), "resize", path_);
}

Result<> LinuxFile::allocate_space(std::uint64_t size) {
  const int error_number = ::posix_fallocate(descriptor_.get(), 0, static_cast<off_t>(size));
  if (error_number != 0) return make_system_error("allocate", path_, error_number);
  return {};
}

Result<> LinuxFile::deallocate_prefix(std::uint64_t size) {
  struct stat status{};
  TRY(check_status(::fstat(descriptor_.get(), &status), "stat", path_));
  if (status.st_nlink > 1)
    return make_error(ErrorCode::kUnavailable, "path={} has another hard link", path_);
  return check_status(::fallocate(descriptor_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0,
                                  static_cast<off_t>(size)),
                      "punch a hole in", path_);
}

Result<std::uint64_t> LinuxFile::get_size() {
  const off_t size = ::lseek(descriptor_.get(), 0, SEEK_END);
  if (size < 0) return make_system_error("get size of", path_);
  return size;
}

Result<std::uint64_t> LinuxFile::find_first_hole() {
  // SEEK_HOLE fails for an empty file.
  if (TRY(get_size()) == 0) return 0;
  const off_t position = ::lseek(descriptor_.get(), 0, SEEK_HOLE);
  if (position < 0) return make_system_error("find a hole in", path_);
  return position;
}

Result<std::uint64_t> LinuxFile::measure_deallocated_prefix() {
  const off_t position = ::lseek(descriptor_.get(), 0, SEEK_DATA);
  if (position >= 0) return position;
  // ENXIO means that the file has no data.
  if (errno == ENXIO) return get_size();
  return make_system_error("find data in", path_);
}

Result<FileIdentity> LinuxFile::get_identity() {
  struct statx status{};
  TRY(check_status(::statx(descriptor_.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status),
                   "get identity of", path_));
  const Duration birth_time =
      std::chrono::seconds(status.stx_btime.tv_sec) + Duration(status.stx_btime.tv_nsec);
  const bool has_birth_time = (status.stx_mask & STATX_BTIME) != 0;
  return FileIdentity{.inode = status.stx_ino,
                      .birth_time_ns = has_birth_time ? birth_time.count() : 0};
}

// A request for the times would make Linux 6.13 update them, and dirty the inode, at each write.
bool LinuxFile::is_unlinked() const {
  struct statx status{};
  return ::statx(descriptor_.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK, &status) ==
             0 &&
         (status.stx_mask & STATX_NLINK) != 0 && status.stx_nlink == 0;
}

Result<FileTimes> LinuxFile::get_times() {
  struct stat status{};
  TRY(check_status(::fstat(descriptor_.get(), &status), "get times of", path_));
  const auto to_nanoseconds = [](timespec time) {
    return (std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec)).count();
  };
  return FileTimes{to_nanoseconds(status.st_ctim), to_nanoseconds(status.st_mtim)};
}

bool LinuxFile::lock_until_writes_end() {
  struct flock lock{.l_type = F_WRLCK};
  is_locked_ = is_locked_ || ::fcntl(descriptor_.get(), F_OFD_SETLK, &lock) == 0;
  return is_locked_;
}

Result<> check_path_access(const std::string& path, bool is_directory) {
  const int mode = R_OK | W_OK | (is_directory ? X_OK : 0);
  return check_status(::faccessat(AT_FDCWD, path.c_str(), mode, AT_EACCESS),
                      "cannot read and write", path);
}

Disk& get_linux_disk() {
  static LinuxDisk disk;
  return disk;
}

}  // namespace vrlog::io
