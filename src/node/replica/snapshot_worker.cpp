#include "node/replica/snapshot_worker.h"

#include "base/checksum.h"

namespace vrlog::node {

void SnapshotWorker::save_snapshot(const vsr::StateMachine& machine, ReplicaSnapshot header,
                                   Callback on_done) {
  CHECK(!is_loading_, "op={}", header.entry.op);
  const FormatVersion version = header.protocol_state.format_version;
  Function<Buffer()> job = machine.make_save_job(version);
  if (!job) {
    header.machine_state = machine.save_snapshot(version);
    return on_done(header, compute_checksum(header.machine_state));
  }
  waiters_.push_back(std::move(on_done));
  if (waiters_.size() > 1) return;
  queue_->submit_job(
      [job = std::move(job), snapshot = std::move(header)](io::Disk& /*disk*/) mutable {
        snapshot.machine_state = job();
        return std::pair(snapshot, compute_checksum(snapshot.machine_state));
      },
      [this](const std::pair<ReplicaSnapshot, Checksum>& result) {
        for (Callback& waiter : std::exchange(waiters_, {})) waiter(result.first, result.second);
        on_idle_();
      });
}

void SnapshotWorker::load_snapshot(vsr::StateMachine& machine, const ReplicaSnapshot& snapshot,
                                   Function<void(Result<>)> on_done) {
  const FormatVersion version = snapshot.protocol_state.format_version;
  Function<Result<>()> job = machine.make_load_job(snapshot.machine_state, version);
  if (!job) return on_done(machine.load_snapshot(snapshot.machine_state, version));
  is_loading_ = true;
  queue_->submit_job([job = std::move(job)](io::Disk& /*disk*/) mutable { return job(); },
                     [this, on_done = std::move(on_done)](Result<> result) mutable {
                       is_loading_ = false;
                       on_done(std::move(result));
                       on_idle_();
                     });
}

void SnapshotWorker::encode_snapshot(ReplicaSnapshot snapshot, FormatVersion version,
                                     Function<void(Buffer)> on_done) {
  if (snapshot.machine_state.size() <= vsr::kMaxSmallSnapshotSize)
    return on_done(format::encode_value(snapshot, version));
  queue_->submit_job([snapshot = std::move(snapshot), version](
                         io::Disk& /*disk*/) { return format::encode_value(snapshot, version); },
                     std::move(on_done));
}

}  // namespace vrlog::node
