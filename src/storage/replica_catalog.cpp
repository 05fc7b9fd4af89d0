#include "storage/replica_catalog.h"

#include "base/log.h"
#include "base/probe.h"
#include "storage/shard_recovery.h"

namespace vrlog::storage {

ReplicaCatalog::ReplicaCatalog(StoreContext& context, ShardImage& image, Callbacks callbacks)
    : context_(context),
      callbacks_(std::move(callbacks)),
      free_slots_(std::move(image.free_slots)) {
  for (auto& [group, replica] : image.replicas) {
    ReplicaSlot& slot = slots_.try_emplace(group, group, context).first->second;
    slot.index = replica.slot;
    slot.orphaned_parts = std::move(replica.orphaned_parts);
    if (!replica.record) continue;
    if (!replica.has_directories) {
      slot.files.submit_work([path = get_replica_path(context.path, group)](
                                 io::Disk& disk) { return ensure_replica_directories(disk, path); },
                             nullptr);
    }
    slot.live.emplace(*replica.record, context).is_directory_synced = replica.is_directory_synced;
    context.record_version(
        std::max(replica.record->state.format_version, replica.checkpoint.version));
    live_slots_[group] = &slot;
    if (replica.checkpoint.id != format::CheckpointId{}) {
      slot.live->checkpoints.push_back(std::move(replica.checkpoint));
    }
  }
}

WalPosition ReplicaCatalog::get_pinned_position() const {
  WalPosition oldest = kNoWalPosition;
  for (const auto& [group, position] : pinned_positions_) oldest = std::min(oldest, position);
  return oldest;
}

std::vector<FileQueue*> ReplicaCatalog::list_file_queues() {
  std::vector<FileQueue*> queues{&table_growth_};
  for (auto& [group, slot] : slots_) queues.push_back(&slot.files);
  return queues;
}

void ReplicaCatalog::enqueue_change(GroupId group, LifecycleChange change) {
  if (context_.is_closing) return;
  ReplicaSlot& slot = slots_.try_emplace(group, group, context_).first->second;
  slot.changes.push_back(std::move(change));
  if (slot.changes.size() == 1) start_change(slot);
}

void ReplicaCatalog::retire_replica(ReplicaSlot& slot) {
  if (!slot.live) return;
  // The old record stays valid until the new slot content is durable, and needs its entries.
  if (const WalPosition position = slot.live->index.get_oldest_position();
      position != kNoWalPosition) {
    pinned_positions_[slot.group] = position;
  }
  slot.retained_checkpoints = std::move(slot.live->checkpoints);
  // The record can name a checkpoint whose rewrite is not durable yet.
  for (PendingCheckpoint& pending : slot.live->pending_checkpoints) {
    if (pending.replaced) slot.retained_checkpoints.push_back(*std::move(pending.replaced));
  }
  context_.wal.discard_entries(slot.live->index);
  slot.files.cancel_work();
  slot.live.reset();
  live_slots_.erase(slot.group);
  callbacks_.on_retired(slot);
}

void ReplicaCatalog::start_change(ReplicaSlot& slot) {
  retire_replica(slot);
  const std::optional<format::DurableState>& state = slot.changes.front().state;
  if (slot.index == 0 && state) {
    unassigned_slots_.push_back(&slot);
    if (unassigned_slots_.size() > 1) return;
    context_.loop.defer_task(lifetime_.guard_callback([this] { assign_free_slots(); }));
  } else if (slot.index == 0) {
    context_.loop.defer_task(lifetime_.guard_callback([this, &slot] { finish_change(slot); }));
  } else if (!state) {
    delete_replica_files(slot, true, [this, &slot] {
      context_.records.write_slot(slot.index, FreeSlot{}, context_.level, [this, &slot] {
        free_slots_.insert(std::exchange(slot.index, 0));
        assign_free_slots();
        finish_change(slot);
      });
    });
  } else if (state->checkpoint == format::CheckpointId{}) {
    hit_probe<"storage.replica_replaced">();
    delete_replica_files(slot, false, [this, &slot] { write_initial_record(slot); });
  } else {
    write_initial_record(slot);
  }
}

void ReplicaCatalog::finish_change(ReplicaSlot& slot) {
  Task on_done = std::move(slot.changes.front().on_done);
  slot.changes.pop_front();
  if (pinned_positions_.erase(slot.group) > 0) callbacks_.on_unpinned();
  if (!slot.changes.empty()) {
    start_change(slot);
  } else if (slot.index == 0) {
    slots_.erase(GroupId(slot.group));
  }
  if (on_done && !context_.has_failed) on_done();
}

void ReplicaCatalog::delete_replica_files(ReplicaSlot& slot, bool is_removed, Task on_deleted) {
  auto delete_files = [this, &slot, on_deleted = std::move(on_deleted)]() mutable {
    slot.retained_checkpoints.clear();
    slot.orphaned_parts.clear();
    pinned_positions_.erase(slot.group);
    callbacks_.on_unpinned();
    slot.files.submit_work(
        [path = context_.path, group = slot.group](io::Disk& disk) -> Result<> {
          TRY(remove_tree(disk, get_replica_path(path, group)));
          return disk.sync_directory(path);
        },
        std::move(on_deleted));
  };
  context_.records.write_slot(slot.index, ReplicaTombstone{slot.group, is_removed}, context_.level,
                              std::move(delete_files));
}

void ReplicaCatalog::write_initial_record(ReplicaSlot& slot) {
  // A position that is not durable yet could be reused after a crash, by entries of this replica.
  const ReplicaRecord record{*slot.changes.front().state, context_.wal.get_head(),
                             context_.wal.get_head()};
  context_.records.get_table().get_witness().record_replica(slot.index,
                                                            std::exchange(slot.witnessed, {}));
  auto activate_replica = [this, &slot, record] {
    slot.live.emplace(record, context_).checkpoints = std::exchange(slot.retained_checkpoints, {});
    live_slots_[slot.group] = &slot;
    finish_change(slot);
  };
  auto create_directories = [this, &slot, activate_replica] {
    slot.files.submit_work([path = get_replica_path(context_.path, slot.group)](
                               io::Disk& disk) { return ensure_replica_directories(disk, path); },
                           activate_replica);
  };
  context_.run_when_wal_durable([this, &slot, record, create_directories] {
    context_.records.write_slot(slot.index, record, record.state.format_version,
                                create_directories);
  });
}

void ReplicaCatalog::assign_free_slots() {
  for (; !unassigned_slots_.empty() && !free_slots_.empty(); unassigned_slots_.pop_front()) {
    ReplicaSlot& slot = *unassigned_slots_.front();
    slot.index = free_slots_.extract(free_slots_.begin()).value();
    write_initial_record(slot);
  }
  if (unassigned_slots_.empty() || is_table_growing_) return;
  const std::uint32_t first_index = context_.record.slot_count;
  // Within the limit on partitions, replicas that are being deleted hold the missing slots.
  if (first_index >= kMaxPortableSlotCount) {
    if (!std::exchange(has_logged_full_table_, true)) {
      log_warning("event=record_table_full path={:?} slot_count={} effect={:?}", context_.path,
                  first_index, "a new replica waits until another is deleted");
    }
    return;
  }
  is_table_growing_ = true;
  // New slots are written, then counted in the shard's record, and only then used.
  hit_probe<"storage.record_table_grown">();
  const std::size_t added_count =
      std::min<std::size_t>(std::max<std::size_t>(unassigned_slots_.size(), first_index / 2),
                            kMaxPortableSlotCount - first_index);
  const auto slot_count = static_cast<std::uint32_t>(
      first_index + ((added_count + kSlotsPerBlock - 1) / kSlotsPerBlock * kSlotsPerBlock));
  auto use_slots = [this, first_index, slot_count] {
    for (std::uint32_t index = first_index; index < slot_count; ++index) free_slots_.insert(index);
    is_table_growing_ = false;
    assign_free_slots();
  };
  table_growth_.submit_work(
      [batch = context_.records.get_table().make_free_slots(
           first_index, slot_count, context_.level)](io::Disk&) { return batch.write_copies(); },
      [this, slot_count, use_slots] {
        context_.record.slot_count = slot_count;
        context_.records.get_table().finish_growth();
        context_.records.get_table().convert_slots(slot_count, context_.level);
        context_.write_shard_record(use_slots);
      });
}

}  // namespace vrlog::storage
