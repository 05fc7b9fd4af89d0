#include "replica/checkpoint/snapshot_source.h"

namespace vrlog::replica {

std::uint64_t SnapshotSource::add_snapshot(ReplicaSnapshot snapshot) {
  // A counter would repeat in the donor's next process.
  const std::uint64_t id = loop_.generate_random() | 1U;
  snapshots_[id] = {std::move(snapshot), loop_.create_timer([this, id] { snapshots_.erase(+id); })};
  return id;
}

Result<ReadSnapshotPart::Reply> SnapshotSource::read_part(const ReadSnapshotPart& arguments) {
  constexpr Duration kIdleTimeout = 15s;
  const auto found = snapshots_.find(arguments.snapshot_id);
  if (found == snapshots_.end()) {
    return make_error(ErrorCode::kNotFound, "snapshot_id={} has expired", arguments.snapshot_id);
  }
  ReplicaSnapshot snapshot = found->second.snapshot;
  const std::size_t total_size = snapshot.machine_state.size();
  const std::size_t position = std::min<std::uint64_t>(arguments.position, total_size);
  const std::size_t size = std::min<std::size_t>(arguments.max_size, total_size - position);
  snapshot.machine_state = snapshot.machine_state.slice(position, size);
  found->second.expiry_timer->start_timer(kIdleTimeout);
  if (position + size == total_size) snapshots_.erase(found);
  return ReadSnapshotPart::Reply{.snapshot_id = arguments.snapshot_id,
                                 .total_size = total_size,
                                 .snapshot = std::move(snapshot)};
}

}  // namespace vrlog::replica
