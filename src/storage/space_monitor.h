#pragma once

#include "io/event_loop.h"
#include "storage/options.h"

namespace vrlog::storage {

// Polls the available space of a shard's disk. While there is enough, it keeps a reserve file, and
// deletes it when the disk becomes full. Checkpoints and retention then have room even if another
// program has used every other byte.
class SpaceMonitor {
 public:
  SpaceMonitor(io::EventLoop& loop, std::string shard_path, const StorageOptions& options,
               std::uint32_t shard_count, Function<void(bool is_full)> on_change);

  bool is_full() const { return is_full_; }
  // Polls whenever the reported sizes add up to a small fraction of min_available_bytes.
  void report_write(std::size_t size);
  // A write failed with kNoSpace, which a quota can cause whatever the available space is.
  void report_no_space();

 private:
  // Polls now, unless a poll is running.
  void poll_space();

  std::string path_;
  StorageOptions options_;
  // A full disk needs this many available bytes to stop being full.
  std::uint64_t resume_threshold_;
  Function<void(bool)> on_change_;
  std::uint64_t written_size_since_poll_ = 0;
  bool is_full_ = false;
  bool is_polling_ = false;
  bool has_reserve_ = false;
  bool has_failed_write_ = false;
  std::unique_ptr<io::DiskQueue> queue_;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace vrlog::storage
