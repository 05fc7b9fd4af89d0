#include "io/linux/tmpfs_memory.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "base/checksum.h"
#include "io/linux/linux_event_loop.h"
#include "io/linux/linux_file.h"
#include "io/linux/mount_id.h"

namespace vrlog::io {
namespace {

// A file starts with the kernel's boot ID and the owner directory, each followed by a null byte.
constexpr std::size_t kHeaderSize = 8192;
constexpr std::size_t kWordSize = sizeof(std::uint64_t);
constexpr std::string_view kFileSuffix = ".region";
constexpr const char* kBootIdPath = "/proc/sys/kernel/random/boot_id";
// The mapping of a killed process, and so its lock, can outlast the lock of its data directory.
constexpr Duration kLockTimeout = 3s;
constexpr Duration kLockRetryDelay = 2ms;

struct Header {
  std::string boot_id;
  std::string owner_directory;

  bool operator==(const Header&) const = default;
};

Header read_header(const std::string& path) {
  Header header;
  std::ifstream file(path);
  std::getline(std::getline(file, header.boot_id, '\0'), header.owner_directory, '\0');
  return header;
}

Result<Header> make_header(const std::string& owner_directory) {
  std::error_code error;
  Header header{.owner_directory = std::filesystem::canonical(owner_directory, error)};
  if (error) return make_system_error("resolve", owner_directory, error.value());
  if (!std::getline(std::ifstream(kBootIdPath), header.boot_id))
    return make_system_error("read", kBootIdPath);
  return header;
}

Result<> ensure_private_directory(const std::string& path) {
  if (::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST)
    return make_system_error("create directory", path);
  struct stat status{};
  struct statfs file_system{};
  if (::lstat(path.c_str(), &status) != 0 || ::statfs(path.c_str(), &file_system) != 0)
    return make_system_error("get status of", path);
  if (!S_ISDIR(status.st_mode) || status.st_uid != ::geteuid() ||
      (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return make_error(ErrorCode::kPermissionDenied,
                      "{} is not a directory that only uid={} can write to", path, ::geteuid());
  }
  if (file_system.f_type != TMPFS_MAGIC)
    return make_error(ErrorCode::kInvalidArgument, "directory={} is not on tmpfs", path);
  return {};
}

Result<Descriptor> open_locked_file(const std::string& path, int flags, Duration timeout = {}) {
  Descriptor file = TRY(own_descriptor(
      ::open(path.c_str(), O_RDWR | O_CLOEXEC | flags, S_IRUSR | S_IWUSR), "open", path));
  for (; ::flock(file.get(), LOCK_EX | LOCK_NB) != 0; timeout -= kLockRetryDelay) {
    if (errno != EWOULDBLOCK || timeout <= Duration{}) return make_system_error("lock", path);
    std::this_thread::sleep_for(kLockRetryDelay);
  }
  return file;
}

bool is_deleted(const std::string& path) {
  return !path.empty() && ::access(path.c_str(), F_OK) != 0 && errno == ENOENT;
}

Result<> remove_orphaned_files(const std::string& directory) {
  for (const std::string& name : TRY(get_linux_disk().list_directory(directory))) {
    if (!name.ends_with(kFileSuffix)) continue;
    const std::string path = fmt::format("{}/{}", directory, name);
    if (is_deleted(read_header(path).owner_directory) && open_locked_file(path, 0))
      ::unlink(path.c_str());
  }
  return {};
}

class TmpfsRegion final : public VolatileRegion {
 public:
  TmpfsRegion(Descriptor descriptor, std::string path, std::optional<std::uint64_t> mount_id)
      : file_(std::move(descriptor), std::move(path)), mount_id_(mount_id) {}
  ~TmpfsRegion() override { unmap_file(); }

  std::optional<std::uint64_t> get_mount_id() const override { return mount_id_; }

  Result<> reset_file(const Header& header) {
    TRY(file_.set_size(0));
    return file_.write_at(0, to_bytes(header.boot_id + '\0' + header.owner_directory + '\0'));
  }

  Result<std::span<std::uint64_t>> map_words(std::size_t min_word_count) override {
    const std::size_t size =
        std::max(TRY(file_.get_size()), kHeaderSize + (min_word_count * kWordSize));
    // A store into an unallocated page of a full tmpfs would raise SIGBUS.
    if (TEMP_FAILURE_RETRY(::fallocate(file_.get_descriptor(), 0, 0, static_cast<off_t>(size))) !=
        0)
      return make_system_error("allocate", file_.get_path());
    void* address =
        ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get_descriptor(), 0);
    if (address == MAP_FAILED) return make_system_error("map", file_.get_path());
    unmap_file();
    mapping_ = {static_cast<std::uint64_t*>(address), size / kWordSize};
    return mapping_.subspan(kHeaderSize / kWordSize);
  }

 private:
  void unmap_file() {
    if (!mapping_.empty()) ::munmap(mapping_.data(), mapping_.size_bytes());
  }

  LinuxFile file_;
  std::optional<std::uint64_t> mount_id_;
  std::span<std::uint64_t> mapping_;
};

}  // namespace

Result<std::unique_ptr<VolatileRegion>> TmpfsMemory::open_region(const std::string& owner_directory,
                                                                 std::uint32_t region_index) {
  TRY(ensure_private_directory(directory_));
  TRY(remove_orphaned_files(directory_));
  const Header header = TRY(make_header(owner_directory));
  const std::string path =
      fmt::format("{}/{:016x}-{}{}", directory_, compute_checksum(to_bytes(header.owner_directory)),
                  region_index, kFileSuffix);
  auto region = std::make_unique<TmpfsRegion>(TRY(open_locked_file(path, O_CREAT, kLockTimeout)),
                                              path, find_mount_id(header.owner_directory));
  // A file of another kernel boot was restored from a backup of the whole machine.
  if (read_header(path) != header) TRY(region->reset_file(header));
  return region;
}

}  // namespace vrlog::io
