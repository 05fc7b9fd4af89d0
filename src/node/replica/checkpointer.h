#pragma once

#include "base/lifetime.h"
#include "node/replica/replica_context.h"

namespace vrlog::node {

// Takes one replica's checkpoints: snapshot, sync the records, write the file, and name it in the
// durable record.
class Checkpointer {
 public:
  Checkpointer(ReplicaContext& context, HostedReplica& replica);

  // Starts a checkpoint after this iteration, or after the one in progress, if any entry is
  // unsaved.
  void request_checkpoint();
  // The same after less than 400 ms. Use it where all replicas of a shard checkpoint together:
  // their syncs would otherwise delay every WAL write on the device.
  void schedule_checkpoint();
  // Makes a peer's snapshot, which the state machine has loaded, the protocol's applied state.
  void install_checkpoint(ReplicaSnapshot snapshot, Task on_installed);
  // Writes a checkpoint even if no entry is unsaved, to replace its file.
  void rewrite_checkpoint();
  void cancel_checkpoints() { lifetime_.reset(); }

  void handle_tick(MonotonicTime now);
  // Only a command is worth a periodic checkpoint. Other entries are few and quick to replay.
  void record_applied_command() { has_new_command_ = true; }
  void handle_state_durable();

  bool is_busy() const;
  // While true, the state machine is ahead of the protocol, and no snapshot may be saved.
  bool is_installing() const { return is_installing_; }

 private:
  void start_interval(Duration max_reduction);
  void start_checkpoint();
  FormatVersion choose_file_version(FormatVersion group_version) const;
  void write_snapshot(const ReplicaSnapshot& snapshot,
                      Function<void(format::CheckpointId)> on_written);

  ReplicaContext& context_;
  HostedReplica& replica_;
  // The op of the last checkpoint that was started.
  Op started_op_;
  MonotonicTime next_checkpoint_time_;
  std::uint32_t write_count_ = 0;
  bool has_new_command_ = false;
  bool is_scheduled_ = false;
  bool is_requested_ = false;
  bool is_rewrite_requested_ = false;
  bool is_installing_ = false;
  bool is_durability_pending_ = false;
  std::unique_ptr<io::Timer> delay_timer_;
  std::optional<Lifetime> lifetime_;
};

storage::VersionedContent encode_checkpoint(const ReplicaSnapshot& snapshot);

}  // namespace vrlog::node
