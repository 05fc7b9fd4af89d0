#pragma once

#include <mutex>
#include <string>

#include "base/disk_report.h"
#include "base/function.h"
#include "io/disk.h"

namespace vrlog::replica {

struct VolumeStatus {
  std::string path;
  // Why the node does not use the volume, or an empty string.
  std::string failure;
  bool is_full = false;
  // A shard is moving a replica to it.
  bool is_move_target = false;
  io::DiskSpace space;
  // Absent until the volume has been measured, and after its failure.
  std::optional<DiskReport> report;
  std::int64_t replica_count = 0;
};

// What all shards share about one data directory. Every method is thread-safe.
class Volume {
 public:
  Volume(std::string path, Function<void(const Error&) const> on_error)
      : on_error_(std::move(on_error)), status_{.path = std::move(path)} {}

  const std::string& get_path() const { return status_.path; }

  VolumeStatus get_status() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

  // update must not change the path.
  void update_status(const auto& update) {
    const std::lock_guard lock(mutex_);
    update(status_);
  }

  // Makes the whole node stop using the volume, or stop if it has no other.
  void report_failure(const Error& error) const { on_error_(error); }

 private:
  Function<void(const Error&) const> on_error_;
  mutable std::mutex mutex_;
  VolumeStatus status_;
};

}  // namespace vrlog::replica
