#pragma once

#include <cstdint>

#include "base/histogram.h"

namespace vrlog::storage {

struct StorageStatistics {
  std::uint64_t wal_write_count = 0;
  std::uint64_t wal_written_bytes = 0;
  // The writes that had a copy, and so took one flush.
  std::uint64_t wal_copied_write_count = 0;
  std::uint64_t wal_entry_count = 0;
  std::uint64_t wal_relocated_entry_count = 0;
  // How often a write had to wait for space in the ring.
  std::uint64_t wal_full_count = 0;
  // A gauge: the bytes between the tail and the head.
  std::uint64_t wal_used_bytes = 0;
  std::uint64_t state_write_count = 0;
  // Each batch has any number of records. Its latency is that of its first pair of copies.
  std::uint64_t record_batch_count = 0;
  std::uint64_t checkpoint_count = 0;
  // Each batch of the checkpoint log is one sync.
  std::uint64_t checkpoint_batch_count = 0;
  std::uint64_t checkpoint_log_written_bytes = 0;
  // The checkpoints, record files and WAL ranges in which the scrubber has found damage.
  std::uint64_t damaged_file_count = 0;
  LatencyHistogram wal_write_latency;
  LatencyHistogram record_batch_latency;
};

}  // namespace vrlog::storage
