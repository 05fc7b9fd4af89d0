#include "node/volumes/disk_meter.h"

#include "storage/space_monitor.h"

namespace vrlog::node {

std::optional<DiskReport> DiskMeter::make_report(const io::DiskSpace& space,
                                                 const storage::StorageOptions& options,
                                                 std::uint32_t shard_count, MonotonicTime now) {
  if (space.total_bytes == 0) return std::nullopt;
  const io::DiskSpace previous = std::exchange(previous_space_, space);
  // The total of a file system in a shared pool varies a little. A resize changes it by more.
  if (std::max(space.total_bytes, previous.total_bytes) -
          std::min(space.total_bytes, previous.total_bytes) >
      space.total_bytes / 100) {
    fill_meter_ = RateMeter(now);
  } else {
    fill_meter_.add_amount(
        static_cast<double>(previous.available_bytes) - static_cast<double>(space.available_bytes),
        now);
  }
  DiskReport report{.total_size = space.total_bytes,
                    .available_size = std::min(space.available_bytes, space.total_bytes),
                    .reserved_size = storage::get_nearly_full_threshold(options, shard_count)};
  const double rate = fill_meter_.get_rate(now, kMinObservation);
  const auto remaining_size = static_cast<double>(
      space.available_bytes - std::min(space.available_bytes, options.min_available_bytes));
  if (rate > 0 && remaining_size / rate < UINT32_MAX)
    report.seconds_until_full = static_cast<std::uint32_t>(remaining_size / rate);
  return report;
}

}  // namespace vrlog::node
