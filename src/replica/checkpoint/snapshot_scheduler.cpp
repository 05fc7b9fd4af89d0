#include "replica/checkpoint/snapshot_scheduler.h"

#include "replica/transfer/transfer_limiter.h"

namespace vrlog::replica {
namespace {

// A tenth of the rate of encoding, because a node also encodes for the primaries of its peers.
constexpr std::uint64_t kDigestBytesPerSecond = 100'000'000;
constexpr Duration kDigestBatchDuration = 4ms;

}  // namespace

MonotonicTime SnapshotScheduler::reserve_awaited_digest_time(std::size_t size,
                                                             std::size_t replica_count) {
  // During an upgrade, a shard leads up to half of its groups.
  const Duration spacing = 2 * get_time_per_replica(replica_count);
  return awaited_digests_.reserve_time(loop_.get_monotonic_time(),
                                       spacing + compute_transfer_time(size, kDigestBytesPerSecond),
                                       kDigestBatchDuration);
}

MonotonicTime SnapshotScheduler::reserve_periodic_digest_time(std::size_t size) {
  return periodic_digests_.reserve_time(
      loop_.get_monotonic_time(),
      kDigestBatchDuration + compute_transfer_time(size, kDigestBytesPerSecond / 4),
      kDigestBatchDuration);
}

Duration SnapshotScheduler::reserve_start_delay() {
  constexpr Duration kSpacing = 100us;
  constexpr int kBatchSize = 16;
  const MonotonicTime now = loop_.get_monotonic_time();
  return std::max(checkpoint_starts_.reserve_time(now, kSpacing, kBatchSize * kSpacing), now) - now;
}

Duration SnapshotScheduler::reserve_checkpoint_delay() {
  constexpr Duration kSpacing = 13ms;
  // The delays of a shard with more replicas wrap around, to times between the earlier ones.
  constexpr Duration kMaxDelay = 400ms;
  const MonotonicTime now = loop_.get_monotonic_time();
  const MonotonicTime time = std::max(now, next_checkpoint_time_);
  next_checkpoint_time_ = time + kSpacing;
  return (time - now) % kMaxDelay;
}

Permit SnapshotScheduler::acquire_large_checkpoint_permit() const {
  constexpr std::size_t kMaxLargeCheckpointCount = 2;
  return large_checkpoints_.acquire_permit(kMaxLargeCheckpointCount);
}

void SnapshotScheduler::release_in_background(std::shared_ptr<const void> object) {
  release_queue_->enqueue_job([object = std::move(object)](io::Disk& /*disk*/) mutable -> Task {
    object.reset();
    return [] {};
  });
}

}  // namespace vrlog::replica
