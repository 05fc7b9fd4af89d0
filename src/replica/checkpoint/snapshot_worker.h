#pragma once

#include "replica/replica_context.h"
#include "replica/transfer/messages.h"

namespace vrlog::replica {

// Encodes, hashes and loads one replica's large snapshots off the event loop. It works on frozen
// copies, so the replica keeps applying entries, except during a load.
class SnapshotWorker {
 public:
  explicit SnapshotWorker(ReplicaContext& context) : context_(context) {}

  // In all of these, on_done runs inside the call if the work is short.
  // Adds the machine_state to header.
  void save_snapshot(vsr::StateMachine& machine, ReplicaSnapshot header,
                     Function<void(ReplicaSnapshot)> on_done);
  void compute_digest(vsr::StateMachine& machine, FormatVersion version,
                      Function<void(Checksum)> on_done);
  // The same, but the next call of this function or of load_snapshot drops on_done.
  void compute_latest_digest(vsr::StateMachine& machine, FormatVersion version,
                             Function<void(Checksum)> on_done);
  void load_snapshot(vsr::StateMachine& machine, const ReplicaSnapshot& snapshot,
                     Function<void(Result<>)> on_done);
  // Calls on_done(work()). size is the number of bytes that work processes.
  void run_job(std::size_t size, auto work, auto on_done) {
    if (size <= context_.options.max_inline_snapshot_size) return on_done(work());
    if (!queue_) queue_ = context_.loop.create_disk_queue(io::DiskPriority::kSnapshot);
    // Moving work destroys its frozen copy on the worker thread.
    queue_->submit_job(
        [work = std::move(work)](io::Disk& /*disk*/) mutable {
          auto owned_work = std::move(work);
          return owned_work();
        },
        std::move(on_done));
  }

  // While true, the state machine must apply no entry.
  bool is_loading() const { return is_loading_; }
  // Drops all callbacks. No further work may be requested.
  void cancel_jobs() { queue_.reset(); }

 private:
  // Skips the work if request has expired by then.
  void hash_state(vsr::StateMachine& machine, FormatVersion version,
                  const std::weak_ptr<void>& request, Function<void(Checksum)> on_done);

  ReplicaContext& context_;
  std::shared_ptr<void> latest_digest_request_;
  bool is_loading_ = false;
  std::unique_ptr<io::DiskQueue> queue_;
};

// Returns the bytes that a state digest of machine must encode.
std::size_t estimate_digest_size(const vsr::StateMachine& machine, FormatVersion version);

}  // namespace vrlog::replica
