#include "node/replica/snapshot_scheduler.h"

#include "node/replica/transfer_limiter.h"

namespace vrlog::node {

MonotonicTime SnapshotScheduler::reserve_digest_time(std::size_t size) {
  // A tenth of the rate of encoding, because a node also encodes for the primaries of its peers.
  constexpr std::uint64_t kBytesPerSecond = 100'000'000;
  constexpr Duration kMinSpacing = 250us;
  // Digests that are spaced over no more than this time need not wait.
  constexpr Duration kBurstDuration = 25ms;
  const MonotonicTime time = std::max(loop_.get_monotonic_time(), next_digest_time_);
  next_digest_time_ = time + kMinSpacing + compute_transfer_time(size, kBytesPerSecond);
  return time - kBurstDuration;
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

}  // namespace vrlog::node
