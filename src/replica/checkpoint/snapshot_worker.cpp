#include "replica/checkpoint/snapshot_worker.h"

#include "base/checksum.h"
#include "format/features.h"

namespace vrlog::replica {

std::size_t estimate_digest_size(const vsr::StateMachine& machine, FormatVersion version) {
  return !has_feature(version, Feature::kIncrementalState) ? machine.estimate_snapshot_size(version)
                                                           : 0;
}

void SnapshotWorker::save_snapshot(vsr::StateMachine& machine, ReplicaSnapshot header,
                                   Function<void(ReplicaSnapshot)> on_done) {
  CHECK(!is_loading_, "op={}", header.entry.op);
  const FormatVersion version = header.protocol_state.format_version;
  const std::size_t size = machine.estimate_snapshot_size(version);
  if (size <= context_.options.max_inline_snapshot_size) {
    header.machine_state = machine.save_snapshot(version);
    return on_done(std::move(header));
  }
  auto encode = [frozen = machine.freeze_state(), snapshot = std::move(header), version]() mutable {
    snapshot.machine_state = frozen->encode_snapshot(version, {});
    return std::move(snapshot);
  };
  run_job(size, std::move(encode), std::move(on_done));
}

void SnapshotWorker::compute_digest(vsr::StateMachine& machine, FormatVersion version,
                                    Function<void(Checksum)> on_done) {
  const auto request = std::make_shared<Function<void(Checksum)>>(std::move(on_done));
  hash_state(machine, version, request, [request](Checksum digest) { (*request)(digest); });
}

void SnapshotWorker::compute_latest_digest(vsr::StateMachine& machine, FormatVersion version,
                                           Function<void(Checksum)> on_done) {
  latest_digest_request_ = std::make_shared<bool>();
  hash_state(machine, version, latest_digest_request_, std::move(on_done));
}

void SnapshotWorker::hash_state(vsr::StateMachine& machine, FormatVersion version,
                                const std::weak_ptr<void>& request,
                                Function<void(Checksum)> on_done) {
  if (has_feature(version, Feature::kIncrementalState)) {
    if (const auto digest = machine.find_incremental_digest(version)) return on_done(*digest);
  }
  const std::size_t size = machine.estimate_snapshot_size(version);
  if (size <= context_.options.max_inline_snapshot_size)
    return on_done(compute_checksum(machine.save_snapshot(version)));
  run_job(
      size,
      [frozen = machine.freeze_state(), version, request] {
        return request.expired() ? Checksum{}
                                 : compute_checksum(frozen->encode_snapshot(version, {}));
      },
      [request, on_done = std::move(on_done)](Checksum digest) mutable {
        if (!request.expired()) on_done(digest);
      });
}

void SnapshotWorker::load_snapshot(vsr::StateMachine& machine, const ReplicaSnapshot& snapshot,
                                   Function<void(Result<>)> on_done) {
  latest_digest_request_.reset();
  const FormatVersion version = snapshot.protocol_state.format_version;
  vsr::StateMachine::LoadJob job = machine.make_load_job({snapshot.machine_state}, version);
  if (!job) return on_done(machine.load_snapshot(snapshot.machine_state, version));
  is_loading_ = true;
  run_job(snapshot.machine_state.size(), std::move(job),
          [this, &machine, on_done = std::move(on_done)](Result<Task> adopt) mutable {
            is_loading_ = false;
            if (!adopt) return on_done(tl::make_unexpected(adopt.error()));
            std::shared_ptr<const vsr::FrozenState> replaced = machine.freeze_state();
            (*adopt)();
            context_.snapshots.release_in_background(std::move(replaced));
            on_done({});
          });
}

}  // namespace vrlog::replica
