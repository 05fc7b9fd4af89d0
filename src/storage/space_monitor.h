#pragma once

#include "io/event_loop.h"
#include "storage/options.h"

namespace vrlog::storage {

// Returns the available bytes below which a disk is nearly full.
std::uint64_t get_nearly_full_threshold(const StorageOptions& options, std::uint32_t shard_count);

// Polls the available bytes and inodes of a shard's disk. It releases the shard's reserve when the
// disk becomes full, and the disk stays full until the reserve has been restored.
class SpaceMonitor {
 public:
  // Blocks.
  SpaceMonitor(io::EventLoop& loop, std::string shard_path, const StorageOptions& options,
               std::uint32_t shard_count, Function<void(bool is_full)> on_change);

  bool is_full() const { return !status_.shortage.empty(); }
  // Whether the disk has less than twice the bytes or inodes that end a shortage.
  bool is_nearly_full() const { return status_.is_nearly_full; }
  // As of the last poll.
  const io::DiskSpace& get_space() const { return status_.space; }
  // What the disk lacks, or an empty string.
  const std::string& get_shortage() const { return status_.shortage; }
  // Polls whenever the reported sizes add up to a small fraction of min_available_bytes.
  void report_write(std::size_t size);
  // A write failed with kNoSpace, which a quota can cause whatever the available space is.
  void report_no_space(const Error& error);
  // Releases a step of the reserve for a write to the WAL or a record table.
  void release_for_overwrite();

 private:
  struct Status {
    std::string shortage;
    bool has_reserve = false;
    bool is_nearly_full = false;
    io::DiskSpace space;
  };
  struct PollJob;

  // Polls now, unless a poll is running.
  void poll_space();

  io::EventLoop& loop_;
  std::string path_;
  StorageOptions options_;
  std::uint32_t shard_count_;
  Function<void(bool)> on_change_;
  std::uint64_t written_size_since_poll_ = 0;
  Status status_;
  bool is_polling_ = false;
  // The last failed write counts until failure_expiry_time_.
  std::string failure_;
  MonotonicTime failure_expiry_time_;
  std::unique_ptr<io::DiskQueue> queue_;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace vrlog::storage
