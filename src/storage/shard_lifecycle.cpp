// Creating and removing replicas. A group's directory exists only while a slot names the group, and
// a slot that holds a state never names files of an earlier replica by accident.
#include "base/probe.h"
#include "storage/shard_store.h"

namespace vrlog::storage {

void ShardStore::create_replica(const format::DurableState& state, Task on_created) {
  newest_version_ = std::max(newest_version_, state.format_version);
  enqueue_change(state.group, {.state = state, .on_done = std::move(on_created)});
}

void ShardStore::remove_replica(GroupId group, Task on_removed) {
  enqueue_change(group, {.on_done = std::move(on_removed)});
}

void ShardStore::enqueue_change(GroupId group, LifecycleChange change) {
  if (is_closing_) return;
  ReplicaSlot& slot = slots_.try_emplace(group, group, *this).first->second;
  slot.changes.push_back(std::move(change));
  if (slot.changes.size() == 1) start_change(slot);
}

void ShardStore::retire_replica(ReplicaSlot& slot) {
  if (!slot.live) return;
  // The old record stays valid until the new slot content is durable, and needs its entries.
  slot.pinned_position = slot.live->index.get_oldest_position();
  slot.retained_checkpoints = std::move(slot.live->checkpoints);
  wal_.discard_entries(slot.live->index);
  slot.files.cancel_work();
  slot.live.reset();
  live_slots_.erase(slot.group);
  notify_backlog_cleared();
}

void ShardStore::start_change(ReplicaSlot& slot) {
  retire_replica(slot);
  const std::optional<format::DurableState>& state = slot.changes.front().state;
  if (slot.index == 0 && state) {
    unassigned_slots_.push_back(&slot);
    if (unassigned_slots_.size() > 1) return;
    loop_.defer_task(lifetime_.guard_callback([this] { assign_free_slots(); }));
  } else if (slot.index == 0) {
    loop_.defer_task(lifetime_.guard_callback([this, &slot] { finish_change(slot); }));
  } else if (!state) {
    delete_replica_files(slot, true, [this, &slot] {
      records_.write_slot(slot.index, FreeSlot{}, level_, [this, &slot] {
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

void ShardStore::finish_change(ReplicaSlot& slot) {
  Task on_done = std::move(slot.changes.front().on_done);
  slot.changes.pop_front();
  if (std::exchange(slot.pinned_position, kNoWalPosition) != kNoWalPosition) schedule_reclaim();
  if (!slot.changes.empty()) {
    start_change(slot);
  } else if (slot.index == 0) {
    slots_.erase(GroupId(slot.group));
  }
  if (on_done && !has_failed_) on_done();
}

void ShardStore::delete_replica_files(ReplicaSlot& slot, bool is_removed, Task on_deleted) {
  slot.retained_checkpoints.clear();
  auto delete_files = [this, &slot, on_deleted = std::move(on_deleted)]() mutable {
    slot.pinned_position = kNoWalPosition;
    schedule_reclaim();
    slot.files.submit_work(
        [path = path_, group = slot.group](io::Disk& disk) -> Result<> {
          TRY(remove_tree(disk, get_replica_path(path, group)));
          return disk.sync_directory(path);
        },
        std::move(on_deleted));
  };
  records_.write_slot(slot.index, ReplicaTombstone{slot.group, is_removed}, level_,
                      std::move(delete_files));
}

void ShardStore::write_initial_record(ReplicaSlot& slot) {
  // A position that is not durable yet could be reused after a crash, by entries of this replica.
  const ReplicaRecord record{*slot.changes.front().state, wal_.get_head(), wal_.get_head()};
  get_witness().record_replica(slot.index, std::exchange(slot.witnessed, {}));
  auto activate_replica = [this, &slot, record] {
    slot.live.emplace(record, *this).checkpoints = std::exchange(slot.retained_checkpoints, {});
    live_slots_[slot.group] = &slot;
    finish_change(slot);
  };
  auto create_directories = [this, &slot, activate_replica] {
    slot.files.submit_work([path = get_replica_path(path_, slot.group)](
                               io::Disk& disk) { return ensure_replica_directories(disk, path); },
                           activate_replica);
  };
  run_when_wal_durable([this, &slot, record, create_directories] {
    records_.write_slot(slot.index, record, record.state.format_version, create_directories);
  });
}

void ShardStore::assign_free_slots() {
  for (; !unassigned_slots_.empty() && !free_slots_.empty(); unassigned_slots_.pop_front()) {
    ReplicaSlot& slot = *unassigned_slots_.front();
    slot.index = free_slots_.extract(free_slots_.begin()).value();
    write_initial_record(slot);
  }
  if (unassigned_slots_.empty() || std::exchange(is_table_growing_, true)) return;
  // New slots are written, then counted in the shard's record, and only then used.
  hit_probe<"storage.record_table_grown">();
  const std::uint32_t first_index = record_.slot_count;
  const std::size_t added_count = std::max<std::size_t>(unassigned_slots_.size(), first_index / 2);
  const auto slot_count = static_cast<std::uint32_t>(
      first_index + ((added_count + kSlotsPerBlock - 1) / kSlotsPerBlock * kSlotsPerBlock));
  auto use_slots = [this, first_index, slot_count] {
    for (std::uint32_t index = first_index; index < slot_count; ++index) free_slots_.insert(index);
    is_table_growing_ = false;
    assign_free_slots();
  };
  table_growth_.submit_work(
      [batch = records_.get_table().make_free_slots(first_index, slot_count, level_)](io::Disk&) {
        return batch.write_copies();
      },
      [this, slot_count, use_slots] {
        record_.slot_count = slot_count;
        records_.get_table().finish_growth();
        records_.get_table().convert_slots(slot_count, level_);
        write_shard_record(use_slots);
      });
}

}  // namespace vrlog::storage
