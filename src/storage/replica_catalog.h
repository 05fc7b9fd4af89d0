#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/replica_slot.h"

namespace vrlog::storage {

// Assigns the slots of a shard's record table, and creates, replaces and removes replicas.
//
// Invariant: a group's directory exists only while a slot names the group, and a slot that holds a
// state never names files of an earlier replica by accident.
class ReplicaCatalog {
 public:
  struct Callbacks {
    // The slot's LiveReplica has been destroyed.
    Function<void(const ReplicaSlot&)> on_retired;
    // get_pinned_position may have increased, and checkpoints may have been released.
    Task on_unpinned;
  };

  ReplicaCatalog(StoreContext& context, ShardImage& image, Callbacks callbacks);

  void enqueue_change(GroupId group, LifecycleChange change);

  ReplicaSlot* find_live_slot(GroupId group) const {
    const auto found = live_slots_.find(group);
    return found == live_slots_.end() ? nullptr : found->second;
  }
  ReplicaSlot& get_live_slot(GroupId group) const {
    ReplicaSlot* slot = find_live_slot(group);
    CHECK(slot != nullptr, "group={} has no replica in {}", group, context_.path);
    return *slot;
  }
  // Only boot, a purge, WalOverflow and closing may visit all of them.
  std::map<GroupId, ReplicaSlot>& get_slots() { return slots_; }
  std::size_t get_slot_count() const { return slots_.size(); }
  // The oldest WAL position of the retired replicas whose records are still valid.
  WalPosition get_pinned_position() const;
  std::vector<FileQueue*> list_file_queues();

 private:
  void retire_replica(ReplicaSlot& slot);
  void start_change(ReplicaSlot& slot);
  void finish_change(ReplicaSlot& slot);
  void delete_replica_files(ReplicaSlot& slot, bool is_removed, Task on_deleted);
  void write_initial_record(ReplicaSlot& slot);
  void assign_free_slots();

  StoreContext& context_;
  Callbacks callbacks_;
  FileQueue table_growth_ = context_.create_file_queue();
  std::map<GroupId, ReplicaSlot> slots_;
  absl::flat_hash_map<GroupId, ReplicaSlot*> live_slots_;
  std::map<GroupId, WalPosition> pinned_positions_;
  std::set<std::uint32_t> free_slots_;
  std::deque<ReplicaSlot*> unassigned_slots_;
  bool is_table_growing_ = false;
  bool has_logged_full_table_ = false;
  Lifetime lifetime_;
};

}  // namespace vrlog::storage
