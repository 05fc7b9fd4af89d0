#include "replica/schedule/return_pacer.h"

namespace vrlog::replica {

MonotonicTime ReturnPacer::reserve_time(MonotonicTime now, NodeId target, std::size_t replica_count,
                                        std::size_t node_count) {
  constexpr std::int64_t kMemberCount = 3;
  constexpr std::int64_t kBatchSize = 12;
  // Unlike a draining node, the target also gains the appends of each group.
  constexpr std::int64_t kTargetStepCount = 2;
  // After an upgrade, a shard returns up to a sixth of its groups.
  const Duration spacing = kMemberCount * (kMemberCount - 1) * get_time_per_replica(replica_count);
  // The target leads a third of its groups, and all its peers return theirs at the same time.
  const std::int64_t peer_count =
      std::max(std::min(static_cast<std::int64_t>(node_count) - 1,
                        (kMemberCount - 1) * static_cast<std::int64_t>(replica_count)),
               kMemberCount - 1);
  const Duration target_spacing =
      kTargetStepCount * kMemberCount * peer_count * get_time_per_replica(replica_count);
  return std::max(shard_pacer_.reserve_time(now, spacing, kBatchSize * spacing),
                  target_pacers_[target].reserve_time(now, target_spacing, kBatchSize * spacing));
}

}  // namespace vrlog::replica
