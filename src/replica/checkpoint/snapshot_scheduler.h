#pragma once

#include "base/permit_pool.h"
#include "io/event_loop.h"
#include "replica/schedule/pacer.h"

namespace vrlog::replica {

// Spreads over time the work that the replicas of one shard do on their whole state.
class SnapshotScheduler {
 public:
  explicit SnapshotScheduler(io::EventLoop& loop)
      : loop_(loop), release_queue_(loop.create_disk_queue(io::DiskPriority::kSnapshot)) {}

  // Both return when a primary may propose a digest for which each member encodes size bytes. A
  // restart permit waits for the first kind.
  MonotonicTime reserve_awaited_digest_time(std::size_t size, std::size_t replica_count);
  MonotonicTime reserve_periodic_digest_time(std::size_t size);
  // Returns how long a checkpoint waits, so that one iteration of the event loop starts only a few.
  Duration reserve_start_delay();
  // Returns the delay of one of many checkpoints that are requested together. It is below 400 ms.
  Duration reserve_checkpoint_delay();
  // Bounds the memory of encoded checkpoints. Returns null while too many are in progress.
  Permit acquire_large_checkpoint_permit() const;
  // See vsr::StateMachineHost.
  void release_in_background(std::shared_ptr<const void> object);
  // The queue destroys its waiting objects on the thread that destroys it. Call nothing afterwards.
  std::unique_ptr<io::DiskQueue> take_release_queue() { return std::move(release_queue_); }

 private:
  io::EventLoop& loop_;
  Pacer awaited_digests_;
  Pacer periodic_digests_;
  Pacer checkpoint_starts_;
  MonotonicTime next_checkpoint_time_ = MonotonicTime::min();
  PermitPool large_checkpoints_;
  std::unique_ptr<io::DiskQueue> release_queue_;
};

}  // namespace vrlog::replica
