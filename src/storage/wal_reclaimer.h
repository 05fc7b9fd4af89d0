#pragma once

#include <absl/container/btree_map.h>

#include "storage/replica_catalog.h"

namespace vrlog::storage {

// Frees WAL space. An old entry is covered by a checkpoint if it is applied, and is written again
// otherwise. The tail then moves past it.
//
// A pass reads a compact table of the groups that have applied entries in the WAL. It visits only
// replicas that have had unapplied entries since their last visit, and of many only the oldest.
class WalReclaimer {
 public:
  // on_blocked receives each replica with entries that wait for space in the full ring.
  WalReclaimer(StoreContext& context, ReplicaCatalog& catalog,
               Function<void(ReplicaSlot&)> on_blocked);

  // Precedes each entry that is added to the slot's WalIndex or queued for it. No such entry is
  // below min_position.
  void track_replica(ReplicaSlot& slot, WalPosition min_position) {
    if (std::exchange(slot.live->is_tracked, true)) return;
    tracked_slots_.push_back(
        {&slot, min_position, slot.live->index.get_oldest_applied_position() != kNoWalPosition});
  }
  void forget_replica(const ReplicaSlot& slot);
  void handle_checkpoint_durable(const ReplicaSlot& slot);
  void handle_wal_progress() {
    if (is_awaited() || has_head_advanced()) schedule_reclaim();
  }
  void schedule_reclaim();
  // The next pass requests checkpoints as it does for a full ring.
  void request_space() {
    is_space_requested_ = true;
    schedule_reclaim();
  }
  // Reports once the tail has passed all present writes.
  void purge_wal(Task on_done);

  bool is_purging() const { return !purges_.empty(); }
  // Whether a write or a purge waits for the tail.
  bool is_awaited() const { return context_.wal.is_full() || !purges_.empty(); }
  // Whether the work that follows a checkpoint can wait for that of other groups.
  bool can_batch_checkpoints() const { return has_many_active_groups_ && !needs_space_now(); }
  WalPosition find_oldest_position() const;
  // Boot could not read all of the write at position. While any replica is damaged, the tail passes
  // it only if the space is needed, so that the next boot reads it again.
  void set_unreadable_position(WalPosition position) { unreadable_position_ = position; }
  bool is_keeping_unreadable_block() const;

 private:
  // A group with applied entries in the WAL, or with a recent checkpoint request.
  struct AppliedGroup {
    GroupId group;
    // Of its oldest applied entry.
    WalPosition position = kNoWalPosition;
    // The head of the WAL at the last request.
    WalPosition request_head = 0;
    bool is_checkpoint_requested = false;
    bool uses_checkpoint_files = false;
  };

  struct TrackedSlot {
    ReplicaSlot* slot = nullptr;
    // A lower bound for its entries, except for those that its AppliedGroup covers.
    WalPosition min_position = 0;
    // Its AppliedGroup already counts for the rate of checkpoints.
    bool is_scheduled = false;
  };

  void reclaim_space();
  void update_applied_group(const ReplicaSlot& slot);
  void visit_tracked_slots();
  bool visit_slot(TrackedSlot& tracked);
  WalPosition find_oldest_applied_position() const;
  void relocate_entries(WalPosition limit);
  // Requests the checkpoints that select_due_groups chooses.
  void request_checkpoints(WalPosition needed_position);
  void request_checkpoint(GroupId group);
  // Whether the head is far enough from last_reclaim_head_ for further checkpoints to be due.
  bool has_head_advanced() const;
  bool needs_space_now() const;
  void advance_tail();
  void finish_purges();

  StoreContext& context_;
  ReplicaCatalog& catalog_;
  Function<void(ReplicaSlot&)> on_blocked_;
  // Invariant: any other replica has no unapplied or queued entry, and its AppliedGroup is current.
  std::vector<TrackedSlot> tracked_slots_;
  // By slot index.
  absl::btree_map<std::uint32_t, AppliedGroup> applied_groups_;
  // Each task runs when the tail reaches the position.
  std::deque<std::pair<WalPosition, Task>> purges_;
  WalPosition last_reclaim_head_ = 0;
  bool is_tail_advancing_ = false;
  bool has_many_active_groups_ = false;
  bool is_reclaim_scheduled_ = false;
  bool is_space_requested_ = false;
  std::unique_ptr<io::Timer> reclaim_timer_;
  WalPosition unreadable_position_ = 0;
  Lifetime lifetime_;
};

}  // namespace vrlog::storage
