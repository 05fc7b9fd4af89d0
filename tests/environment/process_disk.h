#pragma once

#include <map>

#include "environment/machine.h"
#include "io/disk.h"

namespace vrlog::environment {

// One process's access to the FileSystem of its machine, with fault injection.
class ProcessDisk final : public io::Disk {
 public:
  explicit ProcessDisk(Process& process);

  Result<std::unique_ptr<io::File>> open_file(const std::string& path,
                                              io::OpenOptions options) override;
  Result<> rename_path(const std::string& from, const std::string& to) override;
  Result<> exchange_paths(const std::string& first, const std::string& second) override;
  Result<> remove_path(const std::string& path) override;
  Result<> create_directory(const std::string& path) override;
  Result<> sync_directory(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Result<std::unique_ptr<io::DirectoryLock>> lock_directory(const std::string& path) override;
  Result<io::DiskSpace> get_space(const std::string& path) override;

  // Registers an in-flight write and returns its ID. finish_write performs it.
  std::uint64_t begin_write(std::shared_ptr<io::File> file, std::uint64_t position, Buffer bytes);
  Result<> finish_write(std::uint64_t write_id);
  // Decides the outcome of the in-flight writes of a process that has died.
  void interrupt_writes();

  // Counts syncs and synchronous writes, which determine the latency of a job.
  std::uint64_t get_sync_count() const { return sync_count_; }

 private:
  class OpenFile;

  struct InFlightWrite {
    std::shared_ptr<io::File> file;
    std::uint64_t position = 0;
    Buffer bytes;
  };

  Result<> check_alive(std::string_view path) const;
  Result<> apply_fault(DiskFault fault, std::string_view path);
  Result<> begin_operation(const DiskOperation& operation);
  Result<std::shared_ptr<Inode>> find_directory(const std::string& path) const;

  Process& process_;
  Machine& machine_;
  FileSystem& file_system_;
  std::uint64_t sync_count_ = 0;
  std::uint64_t next_write_id_ = 0;
  std::map<std::uint64_t, InFlightWrite> in_flight_writes_;
};

}  // namespace vrlog::environment
