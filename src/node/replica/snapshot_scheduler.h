#pragma once

#include "base/permit_pool.h"
#include "io/event_loop.h"

namespace vrlog::node {

// Spreads over time the work that the replicas of one shard do on their whole state.
class SnapshotScheduler {
 public:
  explicit SnapshotScheduler(io::EventLoop& loop)
      : loop_(loop), release_queue_(loop.create_disk_queue(io::DiskPriority::kSnapshot)) {}

  // Returns when a primary may propose a digest for which each member encodes size bytes. Earlier
  // calls get earlier times.
  MonotonicTime reserve_digest_time(std::size_t size);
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
  MonotonicTime next_digest_time_ = MonotonicTime::min();
  MonotonicTime next_checkpoint_time_ = MonotonicTime::min();
  PermitPool large_checkpoints_;
  std::unique_ptr<io::DiskQueue> release_queue_;
};

}  // namespace vrlog::node
