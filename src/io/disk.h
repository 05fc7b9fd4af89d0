#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/time.h"

// Blocking file operations. Call them during boot or from a job on a DiskQueue, never from a
// running event loop. Errors name the path, and are kNotFound, kAlreadyExists, kNoSpace (bytes,
// inodes, a quota or the file size limit), kRefused (permissions or a read-only file system) or
// kIo.
namespace vrlog::io {

// The alignment of the address, position and length of direct I/O.
inline constexpr std::size_t kBlockSize = 4096;

struct OpenOptions {
  bool is_writable = false;
  // Creates the file if it is missing. The name is durable only after sync_directory.
  bool should_create = false;
  // O_DIRECT.
  bool is_direct = false;
  // O_DSYNC: each write is durable when it returns.
  bool is_synchronous = false;
  // If false, a buffered read fetches only the requested bytes from the device.
  bool should_read_ahead = true;
};

// Differs between a file and any copy of it.
struct FileIdentity {
  std::uint64_t inode = 0;
  std::int64_t birth_time_ns = 0;

  bool operator==(const FileIdentity&) const = default;
};

// Both are 0 if the file system has no times.
struct FileTimes {
  // Of the last write or change of attributes. No program can set it.
  std::int64_t change_time_ns = 0;
  // A write makes it equal to change_time_ns. Tools that restore files then set it back.
  std::int64_t modification_time_ns = 0;
};

class File {
 public:
  virtual ~File() = default;

  // Returns the number of bytes read, which is below output.size() only at the end of the file.
  virtual Result<std::size_t> read_at(std::uint64_t position, MutableBytes output) = 0;
  virtual Result<> write_at(std::uint64_t position, Bytes bytes) = 0;
  virtual Result<> sync_data() = 0;
  // Sends the cached bytes of the range to the device and waits for it. This shortens a later
  // sync_data and makes nothing durable. sync_data does not repeat an error that this reports.
  virtual Result<> write_back(std::uint64_t /*position*/, std::uint64_t /*size*/) { return {}; }
  // Advises that the synced bytes below end_position will not be read soon.
  virtual void release_cache(std::uint64_t /*end_position*/) {}
  virtual Result<> set_size(std::uint64_t size) = 0;
  // Allocates the first size bytes. A reflink copy on XFS does not share them.
  virtual Result<> allocate_space(std::uint64_t size) { return set_size(size); }
  // Frees the first size bytes, which then read as zeros. A crash can undo any part of that. It
  // fails if the file has a second name, or if the file system has no holes.
  virtual Result<> deallocate_prefix(std::uint64_t size) = 0;
  virtual Result<std::uint64_t> get_size() = 0;
  // Returns the first position at which a write needs disk space.
  virtual Result<std::uint64_t> find_first_hole() { return get_size(); }
  // Returns the size of the hole at the start of the file.
  virtual Result<std::uint64_t> measure_deallocated_prefix() = 0;
  virtual Result<FileIdentity> get_identity() = 0;
  // True once no path names the file. It does no I/O, so an event loop may call it.
  virtual bool is_unlinked() const = 0;
  virtual Result<FileTimes> get_times() { return {}; }
};

// Holds an exclusive lock until it is destroyed or the process ends.
class DirectoryLock {
 public:
  virtual ~DirectoryLock() = default;
};

struct DiskSpace {
  std::uint64_t total_bytes = 0;
  std::uint64_t available_bytes = 0;
  // Both are 0 if the file system has no limit.
  std::uint64_t total_inodes = 0;
  std::uint64_t available_inodes = 0;
};

// Thread-safe.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual Result<std::unique_ptr<File>> open_file(const std::string& path, OpenOptions options) = 0;
  virtual Result<> rename_path(const std::string& from, const std::string& to) = 0;
  // Atomically swaps two files of different directories. A sync of the directory of second makes it
  // durable. Returns kUnavailable if the file system cannot do that.
  virtual Result<> exchange_paths(const std::string& first, const std::string& second) = 0;
  // Removes a file or an empty directory.
  virtual Result<> remove_path(const std::string& path) = 0;
  virtual Result<> create_directory(const std::string& path) = 0;
  virtual Result<> sync_directory(const std::string& path) = 0;
  // Returns the names in the directory, sorted.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  // Changes no byte on disk. Returns kUnavailable if the lock is held.
  virtual Result<std::unique_ptr<DirectoryLock>> lock_directory(const std::string& path) = 0;
  virtual Result<DiskSpace> get_space(const std::string& path) = 0;
  // Blocks between two attempts of an operation. Simulated time stands still during a disk job.
  virtual void wait_before_retry(Duration /*delay*/) {}
};

}  // namespace vrlog::io
