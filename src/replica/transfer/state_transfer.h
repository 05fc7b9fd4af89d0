#pragma once
#include <functional>

#include "base/lifetime.h"
#include "replica/replica_context.h"
#include "replica/transfer/range_transfer.h"

namespace vrlog::replica {

// Verifies that one donor's history continues the replica's, copies the records that the replica
// lacks, and then fetches a snapshot that they cover. The record store keeps what was copied, so a
// later transfer resumes after it.
class StateTransfer {
 public:
  using Callback = Function<void(Result<ReplicaSnapshot>)>;

  // reserve_offsets returns whether the durable offset limit covers an offset, and raises it
  // otherwise. on_done runs in a task of its own, and may destroy the transfer.
  StateTransfer(ReplicaContext& context, HostedReplica& replica, NodeId donor, Duration start_delay,
                Function<bool(Offset)> reserve_offsets, Callback on_done);

  // Until this is true, the replica applies the entries that are committed already.
  bool has_started() const { return has_started_; }
  // False while a chunk is being imported, which would overwrite records that are applied
  // meanwhile.
  bool can_cancel() const { return !is_importing_; }
  NodeId get_donor() const { return donor_; }

 private:
  void verify_donor();
  // Compares the last stored records with the donor's, so that the import continues one history.
  void verify_stored_records(Offset donor_end);
  TransferLimiter& select_limiter() const;
  void read_chunk();
  void import_chunk(ReadRecords::Reply reply);
  // Copies the donor's compacted records, and then runs step.
  void copy_range_files(const std::function<void()>& step);
  void checkpoint_applied_state();
  void read_snapshot(std::uint64_t snapshot_id = 0);
  void add_snapshot_part(Result<ReadSnapshotPart::Reply> reply);
  // Ends the transfer if the snapshot's records are all stored.
  void continue_after_snapshot();
  void finish_transfer(Result<ReplicaSnapshot> result);

  // Returns a callback that passes a value on to step, and ends the transfer after an error.
  template <typename Value, typename Step>
  Function<void(Result<Value>)> make_step(Step step);

  ReplicaContext& context_;
  HostedReplica& replica_;
  GroupId group_;
  NodeId donor_;
  // Null if the snapshot is the whole state.
  vsr::RecordStore* records_;
  Function<bool(Offset)> reserve_offsets_;
  std::unique_ptr<io::Timer> timer_;
  Callback on_done_;
  TransferLimiter::Permit permit_;
  bool has_started_ = false;
  bool is_importing_ = false;
  bool is_checkpoint_requested_ = false;
  bool are_stored_records_verified_ = false;
  // Estimated from the latest chunk, and 0 before the first.
  std::int64_t remaining_chunk_count_ = 0;
  // The donor's end when the transfer began. Later records are not throttled, so the transfer
  // finishes at any append rate.
  std::optional<Offset> throttled_end_;
  std::optional<RangeTransfer> range_transfer_;
  // The start of the donor's records when its range files were last copied.
  Offset range_end_;
  // The parts of the snapshot's machine_state that have arrived.
  BufferBuilder machine_state_;
  std::optional<ReplicaSnapshot> snapshot_;
  Lifetime lifetime_;
};

}  // namespace vrlog::replica
