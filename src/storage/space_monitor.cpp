#include "storage/space_monitor.h"

#include "base/log.h"
#include "base/probe.h"
#include "storage/space_reserve.h"

namespace vrlog::storage {
namespace {

// Longer than the delay of any writer between two attempts.
constexpr Duration kFailureLifetime = 900ms;

// The margin holds the reserve of each shard, and once more the part that a full disk releases.
std::uint64_t add_margin(std::uint64_t minimum, std::uint64_t reserve, std::uint32_t shard_count) {
  return minimum + (minimum / 8) + (2 * reserve * shard_count);
}

// Returns the available bytes that end a shortage.
std::uint64_t get_recovery_threshold(const StorageOptions& options, std::uint32_t shard_count) {
  return add_margin(options.min_available_bytes,
                    options.reserve_file_size - (options.kept_reserve_size / 2), shard_count);
}

}  // namespace

std::uint64_t get_nearly_full_threshold(const StorageOptions& options, std::uint32_t shard_count) {
  return 2 * get_recovery_threshold(options, shard_count);
}

struct SpaceMonitor::PollJob {
  std::string path;
  StorageOptions options;
  std::uint32_t shard_count = 0;
  std::string failure;
  Status status;

  Status operator()(io::Disk& disk) const {
    const Result<io::DiskSpace> space = disk.get_space(path);
    if (!space) return status;
    io::DiskSpace half = *space;
    half.available_bytes /= 2;
    half.available_inodes /= 2;
    Status result = update_reserve(disk, *space);
    result.space = *space;
    result.is_nearly_full = !describe_shortage(half, true).empty();
    return result;
  }

  Status update_reserve(io::Disk& disk, const io::DiskSpace& space) const {
    std::string shortage = describe_shortage(space, !status.shortage.empty());
    if (shortage.empty()) shortage = failure;
    if (!shortage.empty()) {
      if (status.shortage.empty()) release_reserve(disk, path, options.kept_reserve_size);
      return {.shortage = std::move(shortage)};
    }
    if (status.has_reserve || !describe_shortage(space, true).empty()) return status;
    const Result<> filled = fill_reserve(disk, path, options.reserve_file_size);
    if (filled || filled.error().code != ErrorCode::kNoSpace)
      return {.has_reserve = filled.has_value()};
    release_reserve(disk, path, options.kept_reserve_size);
    return {.shortage = filled.error().message};
  }

  std::string describe_shortage(const io::DiskSpace& space, bool has_margin) const {
    const std::uint64_t min_bytes =
        has_margin ? get_recovery_threshold(options, shard_count) : options.min_available_bytes;
    if (space.available_bytes < min_bytes) {
      return fmt::format("fewer than {} bytes are available (min_free_space={})", min_bytes,
                         options.min_available_bytes);
    }
    const std::uint64_t reserved_count = get_reserved_inode_count(space);
    const std::uint64_t min_inodes =
        has_margin ? add_margin(8 * reserved_count, reserved_count, shard_count)
                   : 8 * reserved_count;
    if (space.available_inodes < min_inodes)
      return fmt::format("fewer than {} inodes are available", min_inodes);
    return {};
  }
};

SpaceMonitor::SpaceMonitor(io::EventLoop& loop, std::string shard_path,
                           const StorageOptions& options, std::uint32_t shard_count,
                           Function<void(bool)> on_change)
    : loop_(loop),
      path_(std::move(shard_path)),
      options_(options),
      shard_count_(shard_count),
      on_change_(std::move(on_change)),
      queue_(loop.create_disk_queue(io::DiskPriority::kBackground)),
      timer_(loop.create_timer([this] { poll_space(); })) {
  status_.space = loop.get_disk().get_space(path_).value_or(io::DiskSpace{});
  poll_space();
}

void SpaceMonitor::report_write(std::size_t size) {
  constexpr std::uint64_t kPollsPerMinAvailableBytes = 64;
  written_size_since_poll_ += size;
  if (written_size_since_poll_ > options_.min_available_bytes / kPollsPerMinAvailableBytes) {
    poll_space();
  }
}

void SpaceMonitor::report_no_space(const Error& error) {
  failure_ = error.message;
  failure_expiry_time_ = loop_.get_monotonic_time() + kFailureLifetime;
  if (!is_full()) poll_space();
}

void SpaceMonitor::release_for_overwrite() {
  queue_->submit_job([path = path_](io::Disk& disk) { return release_reserve_step(disk, path); },
                     [](bool /*is_released*/) {});
}

void SpaceMonitor::poll_space() {
  if (std::exchange(is_polling_, true)) return;
  written_size_since_poll_ = 0;
  if (loop_.get_monotonic_time() >= failure_expiry_time_) failure_.clear();
  queue_->submit_job(
      PollJob{path_, options_, shard_count_, failure_, status_}, [this](Status status) {
        is_polling_ = false;
        timer_->start_timer(options_.space_poll_interval);
        const bool was_full = is_full();
        status_ = std::move(status);
        if (is_full() == was_full) return;
        hit_probe<"storage.disk_full_changed">();
        log_warning("event={} path={:?} shortage={:?}",
                    is_full() ? "disk_full" : "disk_space_available", path_, status_.shortage);
        on_change_(is_full());
      });
}

}  // namespace vrlog::storage
