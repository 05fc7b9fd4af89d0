#include "storage/space_monitor.h"

#include "base/log.h"
#include "base/probe.h"

namespace vrlog::storage {
namespace {

struct SpaceStatus {
  bool is_full = false;
  bool has_reserve = false;
  std::uint64_t available_bytes = 0;
};

// Writes zeros, because set_size allocates nothing.
Result<> allocate_file(io::Disk& disk, const std::string& path, std::uint64_t size) {
  const auto file = TRY(disk.open_file(path, {.is_writable = true, .should_create = true}));
  std::uint64_t position = TRY(file->get_size());
  if (position >= size) return {};
  const std::vector<std::uint8_t> zeros(std::min<std::uint64_t>(size, 64 << 10));
  for (; position < size; position += zeros.size()) TRY(file->write_at(position, zeros));
  return file->sync_data();
}

}  // namespace

SpaceMonitor::SpaceMonitor(io::EventLoop& loop, std::string shard_path,
                           const StorageOptions& options, std::uint32_t shard_count,
                           Function<void(bool)> on_change)
    : path_(std::move(shard_path)),
      options_(options),
      resume_threshold_(options.min_available_bytes + (options.min_available_bytes / 8) +
                        (2 * options.reserve_file_size * shard_count)),
      on_change_(std::move(on_change)),
      queue_(loop.create_disk_queue(io::DiskPriority::kBackground)),
      timer_(loop.create_timer([this] { poll_space(); })) {
  poll_space();
}

void SpaceMonitor::report_write(std::size_t size) {
  constexpr std::uint64_t kPollsPerMinAvailableBytes = 64;
  written_size_since_poll_ += size;
  if (written_size_since_poll_ > options_.min_available_bytes / kPollsPerMinAvailableBytes) {
    poll_space();
  }
}

void SpaceMonitor::report_no_space() {
  has_failed_write_ = true;
  poll_space();
}

void SpaceMonitor::poll_space() {
  if (std::exchange(is_polling_, true)) return;
  written_size_since_poll_ = 0;
  queue_->submit_job(
      [path = path_, options = options_, resume_threshold = resume_threshold_,
       has_failed_write = std::exchange(has_failed_write_, false),
       status = SpaceStatus{is_full_, has_reserve_}](io::Disk& disk) mutable {
        const Result<io::DiskSpace> space = disk.get_space(path);
        if (!space) return status;
        status.available_bytes = space->available_bytes;
        const std::string reserve_path = path + "/reserve";
        if (has_failed_write || space->available_bytes < options.min_available_bytes) {
          if (!std::exchange(status.is_full, true)) (void)disk.remove_path(reserve_path);
          status.has_reserve = false;
        } else if (space->available_bytes >= resume_threshold) {
          status.is_full = false;
          status.has_reserve = status.has_reserve || options.reserve_file_size == 0 ||
                               allocate_file(disk, reserve_path, options.reserve_file_size);
        }
        return status;
      },
      [this](SpaceStatus status) {
        is_polling_ = false;
        has_reserve_ = status.has_reserve;
        timer_->start_timer(options_.space_poll_interval);
        if (std::exchange(is_full_, status.is_full) == status.is_full) return;
        hit_probe<"storage.disk_full_changed">();
        log_warning("event={} path={:?} available_bytes={} min_available_bytes={} resume_bytes={}",
                    is_full_ ? "disk_full" : "disk_space_available", path_, status.available_bytes,
                    options_.min_available_bytes, resume_threshold_);
        on_change_(is_full_);
      });
}

}  // namespace vrlog::storage
