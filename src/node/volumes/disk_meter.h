#pragma once

#include "base/disk_report.h"
#include "base/rate_meter.h"
#include "io/disk.h"
#include "storage/options.h"

namespace vrlog::node {

// Measures how fast one disk fills, whichever program writes to it.
class DiskMeter {
 public:
  // A shorter observation would mistake a burst for a trend.
  static constexpr Duration kMinObservation = 10min;

  // Records space as a sample. Returns nothing if the disk could not be measured.
  std::optional<DiskReport> make_report(const io::DiskSpace& space,
                                        const storage::StorageOptions& options,
                                        std::uint32_t shard_count, MonotonicTime now);

 private:
  io::DiskSpace previous_space_;
  RateMeter fill_meter_;
};

}  // namespace vrlog::node
