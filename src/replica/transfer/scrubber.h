#pragma once

#include "base/lifetime.h"
#include "replica/lifecycle/replica_set.h"

namespace vrlog::replica {

// Reads one shard's files from the device at a limited rate, so that damage is found and repaired
// while other copies still exist. It also compares the stored records with a peer's.
class Scrubber {
 public:
  Scrubber(ReplicaContext& context, ReplicaSet& replicas, std::uint64_t bytes_per_second);

 private:
  // A pass verifies the WAL and the durable records, and then each group's checkpoint and segments.
  enum class Step : std::uint8_t { kWal, kCheckpointLog, kCheckpoint, kSegments };

  void scrub_chunk();
  void scrub_wal();
  void scrub_checkpoint_log();
  void scrub_checkpoint(HostedReplica& replica);
  // Rewrites the checkpoint of group if it is damaged.
  void verify_checkpoint(GroupId group, std::shared_ptr<void> continuation);
  void scrub_segments(HostedReplica& replica, vsr::RecordStore& records);
  void finish_group();
  // The result schedules the next chunk when it is destroyed. A pass therefore also continues if a
  // replica is removed, which drops its callbacks.
  std::shared_ptr<void> make_continuation();

  ReplicaContext& context_;
  ReplicaSet& replicas_;
  std::uint64_t bytes_per_second_;
  Step step_ = Step::kWal;
  // The groups that the current pass has not finished. It works on the last one.
  std::vector<GroupId> remaining_groups_;
  std::size_t chunk_size_ = 0;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace vrlog::replica
