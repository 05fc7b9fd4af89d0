#include "node/transfer_meter.h"

#include <numeric>

#include "node/replica_scan.h"

namespace vrlog::node {
namespace {

constexpr Duration kSampleInterval = 1s;

std::uint64_t get_received_size(Shard& shard) {
  std::uint64_t size = 0;
  if (const ShardReplicas* replicas = shard.get_replicas()) {
    replicas->for_each_set(
        [&](replica::ReplicaSet& set) { size += set.get_context().statistics.transferred_bytes; });
  }
  return size;
}

// Reports the stored size of the replicas that their primaries cannot count as in sync.
void measure_incomplete_size(Shard& shard, Function<void(std::uint64_t)> on_done) {
  const auto size = std::make_shared<std::uint64_t>();
  scan_replicas(
      shard,
      [size](const replica::HostedReplica& replica, const replica::ReplicaSet& /*set*/) {
        const vsr::RecordStore* records = replica.get_machine().get_record_store();
        if (records != nullptr && (!replica.is_voting() || replica.is_transferring()))
          *size += records->get_stored_size();
      },
      [size, on_done = std::move(on_done)](bool /*is_complete*/) mutable { on_done(*size); });
}

}  // namespace

void TransferMeter::add_transfers(control::LoadSample& load) {
  load.transferred_size = incomplete_size_;
  load.transfer_bytes_per_second = bytes_per_second_;
  const Duration interval = shards_.loop.get_monotonic_time() - sample_time_;
  if (interval < kSampleInterval) return;
  sample_time_ += interval;
  shards_.query_all(get_received_size, [this, interval](const std::vector<std::uint64_t>& sizes) {
    const std::uint64_t total = std::reduce(sizes.begin(), sizes.end());
    // The count of a disk ends with its failure.
    const std::uint64_t size = total - std::min(total, std::exchange(received_size_, total));
    const std::uint64_t rate = size * 1000 / (interval / 1ms);
    // At a low rate, a sample can fall between two chunks.
    const bool is_continued = bytes_per_second_ > 0 && incomplete_size_ > 0;
    bytes_per_second_ = is_continued ? ((3 * bytes_per_second_) + rate) / 4 : rate;
    if (size == 0 && incomplete_size_ == 0) return;
    shards_.collect_from_all<std::uint64_t>(
        &measure_incomplete_size, [this](const std::vector<std::uint64_t>& stored_sizes) {
          incomplete_size_ = std::reduce(stored_sizes.begin(), stored_sizes.end());
        });
  });
}

}  // namespace vrlog::node
