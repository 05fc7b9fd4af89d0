#pragma once

#include "control/reports.h"
#include "node/shard_set.h"

namespace vrlog::node {

// Measures the state transfers to this node, for the estimates of the control primary. It runs on
// shard 0, and visits the replicas only while a transfer runs.
class TransferMeter {
 public:
  explicit TransferMeter(const ShardSet& shards) : shards_(shards) {}

  // Adds the last sample to load, and starts the next one if it is due.
  void add_transfers(control::LoadSample& load);

 private:
  const ShardSet& shards_;
  MonotonicTime sample_time_ = shards_.loop.get_monotonic_time();
  // Since the boot.
  std::uint64_t received_size_ = 0;
  std::uint64_t incomplete_size_ = 0;
  std::uint64_t bytes_per_second_ = 0;
};

}  // namespace vrlog::node
