#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "environment/inode.h"
#include "environment/scheduler.h"

namespace vrlog::environment {

// An immutable copy of a whole file system.
using DiskImage = std::shared_ptr<const Inode>;

enum class RestoreLevel : std::uint8_t {
  // As by `cp -a`: every file gets a new FileIdentity.
  kFile,
  // As by a volume snapshot: every file keeps its FileIdentity.
  kBlock,
};

// The files of one machine. Paths are separated by '/' and start at the root, which always exists.
// Tests use it to inspect and damage files. Their changes are durable at once and are not counted
// as disk operations, and the paths that they name must exist.
class FileSystem {
 public:
  explicit FileSystem(Random& random);

  bool has_path(std::string_view path) const { return find_inode(path) != nullptr; }
  // Returns the path of every file, sorted by directory.
  std::vector<std::string> list_files() const;
  std::uint64_t get_file_size(std::string_view path) const;
  Buffer read_file(std::string_view path) const;
  // Covers every name and byte.
  Checksum compute_content_checksum() const;

  void create_directories(std::string_view path);
  void overwrite_bytes(std::string_view path, std::uint64_t position, Bytes bytes);
  void flip_bit(std::string_view path, std::uint64_t position, unsigned bit_index = 0);
  void truncate_file(std::string_view path, std::uint64_t size);
  // Reads of the sector that holds position fail with kIo until it is written.
  void mark_unreadable(std::string_view path, std::uint64_t position);
  void remove_tree(std::string_view path);
  // Removes everything below the directory.
  void wipe_directory(const std::string& path);

  DiskImage capture_image() const { return root_->clone_tree(); }
  // image may come from another machine. No process may have files open.
  void restore_image(const DiskImage& image, RestoreLevel level);
  // The same for one directory in the root, as if it were a volume.
  void restore_directory(const DiskImage& image, const std::string& path, RestoreLevel level);

  // Growing a file fails with kNoSpace if the sum of all file sizes would exceed the capacity.
  void set_capacity(std::uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  std::uint64_t get_used_bytes() const { return used_bytes_ - sum_hole_sizes(); }
  // The paths with this prefix report at most available_bytes, as if they were on another volume.
  void limit_reported_space(std::string prefix, std::uint64_t available_bytes) {
    reported_space_limit_ = {std::move(prefix), available_bytes};
  }
  // The directory reports the space of a volume of capacity_bytes that holds only its files.
  void limit_subtree(std::string directory, std::uint64_t capacity_bytes) {
    subtree_limit_ = {std::move(directory), capacity_bytes};
  }
  io::DiskSpace get_space(std::string_view path = {}) const;

  // The remaining functions serve Machine and ProcessDisk.
  struct Location {
    // Null if the parent directory is missing.
    std::shared_ptr<Inode> directory;
    std::string name;
    // Null if the path is missing.
    std::shared_ptr<Inode> inode;
  };

  std::shared_ptr<Inode> find_inode(std::string_view path) const;
  Location find_location(std::string_view path) const;
  std::shared_ptr<Inode> create_inode(const Location& location, bool is_directory);
  // Frees the space of an inode that has lost its name.
  void release_inode(Inode& inode);
  // Accounts for a change of the size of file. Returns false if there is no space.
  bool reserve_size(const Inode& file, std::uint64_t size);
  void deallocate_prefix(Inode& file, std::uint64_t size);
  void lose_power(PowerLossMode mode);

 private:
  Inode& get_inode(std::string_view path) const;
  io::FileIdentity generate_identity();
  void recount_used_bytes();
  std::uint64_t sum_hole_sizes() const;

  Random& random_;
  std::shared_ptr<Inode> root_;
  std::uint64_t capacity_bytes_ = std::uint64_t{1} << 40U;
  // Includes the holes.
  std::uint64_t used_bytes_ = 0;
  bool has_holes_ = false;
  std::pair<std::string, std::uint64_t> reported_space_limit_{"", UINT64_MAX};
  std::optional<std::pair<std::string, std::uint64_t>> subtree_limit_;
};

}  // namespace vrlog::environment
