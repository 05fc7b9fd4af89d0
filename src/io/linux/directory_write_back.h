// A new directory leaves a dirty block on ext4. The kernel writes those of a large topic together,
// long after its creation, and WAL writes wait behind them.
// See journal/design/directory-write-back.md.
#pragma once

#include <string>

#include "base/time.h"

namespace vrlog::io {

// Detects a burst of new directories on one file system.
class DirectoryCounter {
 public:
  // Their blocks take 8 MiB.
  static constexpr int kBurstCount = 2048;
  // By default, the kernel has written older ones.
  static constexpr Duration kMaxBurstDuration = 30s;

  // Returns true for each kBurstCount directories that are created within kMaxBurstDuration.
  bool record_creation(MonotonicTime now);

 private:
  MonotonicTime start_time_;
  int count_ = 0;
};

// Call it after path has been created. In a burst, a background thread syncs its file system.
// Nothing may rely on that sync. Thread-safe.
void report_new_directory(const std::string& path);

}  // namespace vrlog::io
