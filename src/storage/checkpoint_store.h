#pragma once

#include "storage/checkpoint_log.h"
#include "storage/replica_slot.h"

namespace vrlog::storage {

// Writes and releases the checkpoints of a shard's replicas: parts of the CheckpointLog from format
// 5 on, and otherwise one file each. ShardStore documents the functions that it forwards.
class CheckpointStore {
 public:
  // While can_batch returns true, a checkpoint can wait for those of other groups.
  CheckpointStore(StoreContext& context, LogFiles log_files, Function<bool()> can_batch,
                  Task on_written);

  void write_checkpoint(ReplicaSlot& slot, format::CheckpointId id, VersionedContent content,
                        CheckpointOptions options, Function<void(format::CheckpointId)> on_durable);
  // Releases the checkpoints that precede the durable one.
  void delete_old_checkpoints(ReplicaSlot& slot);
  void scrub_checkpoint(ReplicaSlot& slot, Function<void(bool)> on_done);
  CheckpointLog& get_log() { return log_; }

 private:
  // Both set checkpoint.id.content_checksum.
  void write_file(ReplicaSlot& slot, StoredCheckpoint& checkpoint, Buffer content,
                  CheckpointOptions options);
  void append_parts(ReplicaSlot& slot, StoredCheckpoint& checkpoint, Buffer content,
                    CheckpointOptions options);
  // Returns the completion of one more step of the replica's last pending checkpoint.
  Task add_pending_step(LiveReplica& replica);
  void report_written_checkpoint(LiveReplica& replica);
  void report_batched_checkpoints();

  StoreContext& context_;
  Function<bool()> can_batch_;
  Task on_written_;
  CheckpointLog log_;
  std::vector<Task> batched_reports_;
  std::unique_ptr<io::Timer> report_timer_;
};

bool can_extend_checkpoint(const LiveReplica& replica, const format::CheckpointId& parent,
                           FormatVersion version);
std::optional<std::pair<Offset, Offset>> pin_carried_records(LiveReplica& replica,
                                                             FormatVersion version);

}  // namespace vrlog::storage
