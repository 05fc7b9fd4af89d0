#pragma once

#include "base/lifetime.h"
#include "replica/checkpoint/checkpoint_chain.h"
#include "replica/replica_context.h"

namespace vrlog::replica {

// Takes one replica's checkpoints: snapshot, sync or carry the records, write it, and name it in
// the durable record.
class Checkpointer {
 public:
  Checkpointer(ReplicaContext& context, HostedReplica& replica);

  // Starts a checkpoint after this iteration, or after the one in progress, if any entry is
  // unsaved.
  void request_checkpoint();
  // The same after less than 400 ms. Use it where all replicas of a shard checkpoint together:
  // their syncs would otherwise delay every WAL write on the device.
  void schedule_checkpoint();
  // Shortens the next boot, where that is worth its cost.
  void start_final_checkpoint(bool is_urgent);
  // Makes a peer's snapshot, which the state machine has loaded, the protocol's applied state.
  void install_checkpoint(ReplicaSnapshot snapshot, Task on_installed);
  // Writes a checkpoint even if no entry is unsaved, to replace its bytes. It is a base, and
  // carries no records.
  void rewrite_checkpoint();
  // The same, as a file in the replica's directory.
  void write_standalone_checkpoint();
  // Whether the replica's own directory holds a durable checkpoint of every applied entry.
  bool has_standalone_checkpoint() const;
  void cancel_checkpoints();
  // Lets the first checkpoint be a delta of the one that the replica has booted from.
  void continue_chain(CheckpointChain chain);

  void handle_tick(MonotonicTime now);
  // Returns for how long handle_tick has nothing to do unless a command is applied.
  Duration get_idle_duration(MonotonicTime now) const;
  // Only a command is worth a periodic checkpoint. Other entries are few and quick to replay.
  void record_applied_command(std::size_t size);
  // Whether a checkpoint would write a large snapshot to save fewer bytes of entries. One that only
  // shortens the next boot is then omitted.
  bool is_replay_cheaper() const;
  void handle_state_durable();

  bool is_busy() const;
  // While true, the state machine is ahead of the protocol, and no snapshot may be saved.
  bool is_installing() const { return is_installing_; }

 private:
  // A checkpoint on its way to the store.
  struct Draft {
    // Has no machine_state if frozen is to supply it.
    ReplicaSnapshot snapshot;
    std::shared_ptr<const vsr::FrozenState> frozen;
    // The chain that the checkpoint extends, or an empty one for a base.
    CheckpointChain chain;
    std::size_t estimated_size = 0;
    Function<void(format::CheckpointId)> on_written;
    // The value of started_count_.
    std::uint64_t number = 0;
    FormatVersion file_version;
    bool may_carry_records = false;
    storage::CheckpointOptions options;
  };

  std::size_t estimate_snapshot_size() const;
  bool is_snapshot_large() const;
  bool can_extend_chain() const;
  // If it returns false, start_checkpoint runs again later.
  bool acquire_permit();
  void start_interval(Duration max_reduction);
  void start_checkpoint();
  void start_checkpoint_after(Duration delay);
  FormatVersion choose_file_version(FormatVersion group_version) const;
  void sync_draft(Draft draft);
  std::optional<storage::CarriedRecords> carry_records(const Draft& draft);
  void encode_draft(Draft draft);
  void write_draft(Draft draft, Buffer content);
  void finish_draft();

  ReplicaContext& context_;
  HostedReplica& replica_;
  // The op of the last checkpoint that was started.
  Op started_op_;
  // Its id, once it is written. A rewrite has the op of its predecessor, and can have another id.
  std::optional<format::CheckpointId> written_id_;
  CheckpointChain chain_;
  MonotonicTime next_checkpoint_time_;
  std::uint32_t write_count_ = 0;
  std::size_t unsaved_command_size_ = 0;
  // Counts the checkpoints that were started.
  std::uint64_t started_count_ = 0;
  Permit large_checkpoint_permit_;
  bool is_scheduled_ = false;
  bool is_requested_ = false;
  bool is_rewrite_requested_ = false;
  bool is_base_requested_ = false;
  bool is_standalone_requested_ = false;
  bool is_installing_ = false;
  bool is_durability_pending_ = false;
  std::unique_ptr<io::Timer> delay_timer_;
  std::unique_ptr<io::Timer> start_timer_;
  std::optional<Lifetime> lifetime_;
};

storage::RecoveredCheckpoint encode_checkpoint(const ReplicaSnapshot& snapshot);
// Returns the applied state with its annex, so that opening it reads no checkpoint file.
storage::RecoveredCheckpoint capture_checkpoint(HostedReplica& replica);

}  // namespace vrlog::replica
