#pragma once

#include <list>

#include "storage/checkpoint_log_file.h"
#include "storage/store_context.h"

// What a ShardStore keeps in memory for each replica.
namespace vrlog::storage {

struct PendingCheckpoint {
  format::CheckpointId id;
  bool is_file = false;
  // The writes and syncs that have not completed.
  int step_count = 0;
  Function<void(format::CheckpointId)> on_durable;
  // An earlier checkpoint with the same id.
  std::optional<StoredCheckpoint> replaced;
};

// What exists only between the creation of a replica and its replacement or removal.
struct LiveReplica {
  LiveReplica(const ReplicaRecord& record, StoreContext& context)
      : submitted(record),
        durable(record.state),
        index(record.state.checkpoint.entry.op, context.record.wal.size / 64,
              context.unapplied_size) {}

  const StoredCheckpoint* find_checkpoint(const format::CheckpointId& id) const {
    const auto found = std::ranges::find(checkpoints, id, &StoredCheckpoint::id);
    return found == checkpoints.end() ? nullptr : &*found;
  }

  // The last record that was handed to the table, and the last one that is durable.
  ReplicaRecord submitted;
  format::DurableState durable;
  WalIndex index;
  WalSequence last_sequence = 0;
  format::EntryId last_applied;
  // The next pass of the WalReclaimer visits the replica.
  bool is_tracked = false;
  bool is_directory_synced = false;
  // Oldest first.
  std::vector<StoredCheckpoint> checkpoints;
  std::list<PendingCheckpoint> pending_checkpoints;
  // See ShardStore::pin_carried_records.
  std::vector<StoredRun> pinned_runs;
  Lifetime lifetime;
};

struct LifecycleChange {
  // Absent for a removal.
  std::optional<format::DurableState> state;
  Task on_done;
};

struct ReplicaSlot {
  ReplicaSlot(GroupId slot_group, StoreContext& context)
      : group(slot_group), files(context.create_file_queue()) {}

  GroupId group;
  // 0 until a slot of the table is assigned.
  std::uint32_t index = 0;
  std::optional<LiveReplica> live;
  // For the replica that is being created.
  WitnessedReplica witnessed;
  // The checkpoints of a replica that is being replaced.
  std::vector<StoredCheckpoint> retained_checkpoints;
  // The group's parts of the checkpoint log, if boot found its record or checkpoint lost. They can
  // hold records, so they stay as long as its segments.
  std::vector<SharedPart> orphaned_parts;
  // The first one is in progress.
  std::list<LifecycleChange> changes;
  FileQueue files;
};

}  // namespace vrlog::storage
