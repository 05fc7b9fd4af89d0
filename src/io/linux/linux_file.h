#pragma once

#include "io/disk.h"
#include "io/linux/descriptor.h"

namespace vrlog::io {

class LinuxFile final : public File {
 public:
  LinuxFile(Descriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  Result<std::size_t> read_at(std::uint64_t position, MutableBytes output) override;
  Result<> write_at(std::uint64_t position, Bytes bytes) override;
  Result<> sync_data() override;
  Result<> write_back(std::uint64_t position, std::uint64_t size) override;
  void release_cache(std::uint64_t end_position) override;
  Result<> set_size(std::uint64_t size) override;
  Result<> allocate_space(std::uint64_t size) override;
  Result<> deallocate_prefix(std::uint64_t size) override;
  Result<std::uint64_t> get_size() override;
  Result<std::uint64_t> find_first_hole() override;
  Result<std::uint64_t> measure_deallocated_prefix() override;
  Result<FileIdentity> get_identity() override;
  bool is_unlinked() const override;
  Result<FileTimes> get_times() override;

  // An io_uring write can outlive a killed process and its directory lock. It keeps this lock
  // alive, and Disk::open_file waits for the lock before it lets anyone else write with direct I/O.
  bool lock_until_writes_end();

  int get_descriptor() const { return descriptor_.get(); }
  const std::string& get_path() const { return path_; }

 private:
  Descriptor descriptor_;
  std::string path_;
  bool is_locked_ = false;
};

// Returns kRefused unless this process may read and write path.
Result<> check_path_access(const std::string& path, bool is_directory);

}  // namespace vrlog::io
