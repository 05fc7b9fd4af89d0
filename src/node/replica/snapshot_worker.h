#pragma once

#include "io/event_loop.h"
#include "node/replica/messages.h"

namespace vrlog::node {

// Encodes and loads one replica's large snapshots off the event loop. On the loop, that would take
// longer than failure_timeout, and depose every primary of the shard.
class SnapshotWorker {
 public:
  // Receives the snapshot and the checksum of its machine_state.
  using Callback = Function<void(const ReplicaSnapshot&, Checksum)>;

  // on_idle runs after each job that has used the state machine.
  SnapshotWorker(io::EventLoop& loop, Task on_idle)
      : on_idle_(std::move(on_idle)),
        queue_(loop.create_disk_queue(io::DiskPriority::kBackground)) {}

  // In these three, on_done runs inside the call if the work is short.
  // Adds the machine_state to header.
  void save_snapshot(const vsr::StateMachine& machine, ReplicaSnapshot header, Callback on_done);
  void load_snapshot(vsr::StateMachine& machine, const ReplicaSnapshot& snapshot,
                     Function<void(Result<>)> on_done);
  void encode_snapshot(ReplicaSnapshot snapshot, FormatVersion version,
                       Function<void(Buffer)> on_done);

  // While true, the state machine must apply no entry.
  bool is_using_machine() const { return !waiters_.empty() || is_loading_; }
  bool is_loading() const { return is_loading_; }
  // Drops all callbacks. No further work may be requested.
  void cancel_jobs() { queue_.reset(); }

 private:
  Task on_idle_;
  // They share one job, because the state does not change until it ends.
  std::vector<Callback> waiters_;
  bool is_loading_ = false;
  std::unique_ptr<io::DiskQueue> queue_;
};

}  // namespace vrlog::node
