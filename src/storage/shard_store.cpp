#include "storage/shard_store.h"

#include "base/checksum.h"
#include "base/log.h"
#include "base/probe.h"
#include "storage/replica_files.h"
#include "storage/shard_recovery.h"

namespace vrlog::storage {
namespace {

OpenWal take_wal(ShardImage& image) {
  const WalRecord& record = image.record.wal;
  return {.file = std::move(image.wal_file),
          .geometry = {.size = record.size, .salt = record.salt},
          .tail = record.tail,
          .head = image.scan.head,
          .last_write = std::move(image.scan.last_write),
          .versions = image.scan.versions};
}

}  // namespace

ShardStore::LiveReplica::LiveReplica(const ReplicaRecord& record, ShardStore& store)
    : submitted(record),
      durable(record.state),
      index(record.state.checkpoint.entry.op, store.record_.wal.size / 64, store.unapplied_size_) {}

ShardStore::ReplicaSlot::ReplicaSlot(GroupId slot_group, ShardStore& store)
    : group(slot_group),
      files(store.loop_, [&store](const Error& error) { store.handle_file_error(error); }) {}

ShardStore::ShardStore(io::EventLoop& loop, RecoveredShard& shard, ShardListener& listener)
    : ShardStore(loop, std::exchange(shard.image, nullptr), listener) {}

ShardStore::ShardStore(io::EventLoop& loop, const std::shared_ptr<ShardImage>& image,
                       ShardListener& listener)
    : loop_(loop),
      listener_(listener),
      path_(image->path),
      lock_(image->lock),
      level_(image->format_level),
      record_(image->record),
      records_(loop, image->table, statistics_,
               [this](const Error& error) { handle_overwrite_error(error); }),
      wal_(loop, take_wal(*image), image->options, records_, statistics_,
           {.on_progress = [this] { handle_wal_progress(); },
            .on_error = [this](const Error& error) { handle_overwrite_error(error); }}),
      space_(loop, path_, image->options, image->shard_count,
             [this](bool is_full) { listener_.handle_disk_full_changed(is_full); }),
      table_growth_(loop, [this](const Error& error) { handle_file_error(error); }),
      free_slots_(std::move(image->free_slots)),
      min_batching_group_count_(image->options.min_batching_group_count) {
  if (!image->scan.versions.empty()) newest_version_ = *image->scan.versions.rbegin();
  wal_.set_format_level(level_);
  max_entry_size_ = wal_.get_max_entry_size();
  for (const auto& [group, replica] : image->replicas) {
    ReplicaSlot& slot = slots_.try_emplace(group, group, *this).first->second;
    slot.index = replica.slot;
    if (!replica.record) continue;
    if (!replica.has_directories) {
      slot.files.submit_work([path = get_replica_path(path_, group)](
                                 io::Disk& disk) { return ensure_replica_directories(disk, path); },
                             nullptr);
    }
    slot.live.emplace(*replica.record, *this);
    newest_version_ = std::max(
        {newest_version_, replica.record->state.format_version, replica.checkpoint_version});
    live_slots_[group] = &slot;
    if (const auto& id = replica.record->state.checkpoint; id != format::CheckpointId{}) {
      slot.live->checkpoints.push_back({id, replica.checkpoint_version, true});
    }
  }
  for (const ScannedEntry& scanned : image->scan.entries) {
    get_live_slot(scanned.entry.group)
        .live->index.add_entry(make_wal_entry(scanned.entry, scanned.position));
  }
}

ShardStore::~ShardStore() = default;

ShardStore::ReplicaSlot& ShardStore::get_live_slot(GroupId group) {
  const auto found = live_slots_.find(group);
  CHECK(found != live_slots_.end(), "group={} has no replica in {}", group, path_);
  return *found->second;
}

std::string ShardStore::get_segment_directory(GroupId group) const {
  return get_segment_path(get_replica_path(path_, group));
}

void ShardStore::witness_replica(GroupId group, const WitnessedReplica& replica) {
  if (const auto found = live_slots_.find(group); found != live_slots_.end()) {
    get_witness().record_replica(found->second->index, replica);
  } else if (!is_closing_) {
    slots_.at(group).witnessed = replica;
  }
}

void ShardStore::submit_replica_work(GroupId group,
                                     Function<Result<>(io::Disk&, const std::string&)> work,
                                     Task on_done) {
  if (is_closing_) return;
  slots_.at(group).files.submit_work([work = std::move(work), path = get_replica_directory(group)](
                                         io::Disk& disk) mutable { return work(disk, path); },
                                     std::move(on_done));
}

WalSequence ShardStore::append_entry(const format::Entry& entry) {
  CHECK(entry.frame.size() <= max_entry_size_, "entry size={} max_entry_size={}",
        entry.frame.size(), max_entry_size_);
  LiveReplica& replica = *get_live_slot(entry.group).live;
  if (is_closing_) return UINT64_MAX;
  newest_version_ = std::max(newest_version_, entry.version);
  return replica.last_sequence = wal_.append_entry(make_wal_entry(entry), replica.index);
}

void ShardStore::write_state(const format::DurableState& state, Task on_durable) {
  ReplicaSlot& slot = get_live_slot(state.group);
  if (is_closing_) return;
  ++statistics_.state_write_count;
  if (slot.live->last_sequence <= wal_.get_durable_sequence()) {
    submit_state(slot, state, std::move(on_durable));
    return;
  }
  // The groups of a handover request their writes together. If the idle ones went first, the others
  // would wait for that whole batch while their clients are stalled. See journal/view-change.md.
  records_.delay_next_batch();
  // The state may name the checkpoint that frees the space for the entries before it.
  if (wal_.is_full()) schedule_reclaim();
  waiting_states_.emplace(slot.live->last_sequence,
                          slot.live->lifetime.guard_callback(
                              [this, &slot, state, on_durable = std::move(on_durable)]() mutable {
                                submit_state(slot, state, std::move(on_durable));
                              }));
}

void ShardStore::submit_state(ReplicaSlot& slot, format::DurableState state, Task on_durable) {
  ReplicaRecord& record = slot.live->submitted;
  // The caller may not know yet of a checkpoint that adopt_checkpoint has recorded.
  if (state.checkpoint.entry.op < record.state.checkpoint.entry.op) {
    state.checkpoint = record.state.checkpoint;
  }
  record.state = state;
  newest_version_ = std::max(newest_version_, state.format_version);
  record.durable_wal_position = wal_.get_durable_position();
  records_.write_slot(
      slot.index, record, record.state.format_version,
      slot.live->lifetime.guard_callback(
          [this, &slot, state = std::move(state), on_durable = std::move(on_durable)]() mutable {
            handle_state_durable(slot, state);
            if (on_durable) on_durable();
          }));
}

void ShardStore::handle_state_durable(ReplicaSlot& slot, const format::DurableState& state) {
  LiveReplica& replica = *slot.live;
  const bool has_new_checkpoint = replica.durable.checkpoint != state.checkpoint;
  replica.durable = state;
  if (!has_new_checkpoint) return;
  replica.index.advance_checkpoint(state.checkpoint.entry.op);
  replica.is_checkpoint_requested = false;
  delete_old_checkpoints(slot);
  if (!can_batch_checkpoints()) schedule_reclaim();
  notify_backlog_cleared();
}

void ShardStore::delete_old_checkpoints(ReplicaSlot& slot) {
  const format::CheckpointId& durable = slot.live->durable.checkpoint;
  bool is_older = true;
  std::erase_if(slot.live->checkpoints, [&](const LiveReplica::Checkpoint& file) {
    is_older = is_older && file.id != durable;
    const Op op = file.id.entry.op;
    if (op > durable.entry.op || (op == durable.entry.op && !is_older)) return false;
    // The directory needs no sync: boot deletes a file that reappears.
    slot.files.submit_work(
        [path = get_replica_path(path_, slot.group) + '/' +
                get_checkpoint_name(file.id)](io::Disk& disk) { return remove_tree(disk, path); },
        nullptr);
    return true;
  });
}

void ShardStore::write_checkpoint(GroupId group, format::EntryId entry, Offset end_offset,
                                  VersionedContent content,
                                  Function<void(format::CheckpointId)> on_durable, Buffer annex) {
  ReplicaSlot& slot = get_live_slot(group);
  LiveReplica& replica = *slot.live;
  if (is_closing_) return;
  const format::CheckpointId id{entry, end_offset,
                                compute_checksum(content.content, Checksum{content.version.value})};
  std::erase_if(replica.checkpoints, [&](const auto& file) { return file.id == id; });
  replica.checkpoints.push_back({.id = id, .version = content.version});
  newest_version_ = std::max(newest_version_, content.version);
  space_.report_write(content.content.size());
  slot.files.submit_work(
      [path = path_, group, id, content = std::move(content), annex = std::move(annex),
       should_sync_parent =
           !std::exchange(replica.is_directory_synced, true)](io::Disk& disk) -> Result<> {
        if (should_sync_parent) TRY(disk.sync_directory(path));
        return replace_file(
            disk, get_replica_path(path, group), get_checkpoint_name(id),
            encode_checkpoint_file({group, id, content.content}, content.version, annex));
      },
      [this, &replica, id, on_durable = std::move(on_durable)]() mutable {
        if (has_failed_) return;
        ++statistics_.checkpoint_count;
        for (LiveReplica::Checkpoint& file : replica.checkpoints) file.is_written |= file.id == id;
        if (wal_.is_full()) schedule_reclaim();
        report_checkpoint(replica, std::bind_front(std::move(on_durable), id));
      });
}

// The states that name the checkpoints of one batch share the writes of the record table.
void ShardStore::report_checkpoint(LiveReplica& replica, Task on_durable) {
  constexpr Duration kBatchDelay = 150ms;
  if (batched_checkpoints_.empty() && !can_batch_checkpoints()) return on_durable();
  hit_probe<"storage.checkpoint_batched">();
  if (batched_checkpoints_.empty()) checkpoint_batch_timer_->start_timer(kBatchDelay);
  batched_checkpoints_.emplace_back(replica.lifetime.guard_callback(std::move(on_durable)));
}

void ShardStore::report_batched_checkpoints() {
  for (Task& on_durable : std::exchange(batched_checkpoints_, {})) {
    if (!is_closing_ && !has_failed_) on_durable();
  }
}

void ShardStore::mark_applied(const format::Entry& entry) {
  ReplicaSlot& slot = get_live_slot(entry.group);
  slot.live->index.mark_applied(entry.op, entry.prepared_in);
  commit_hints_.set_hint(slot.index, entry.get_id());
  if (wal_.is_full() || !purges_.empty()) schedule_reclaim();
  notify_backlog_cleared();
}

bool ShardStore::is_backlogged(GroupId group) {
  constexpr std::uint64_t kMaxQueuedSize = 4 << 20;
  const std::uint64_t soft_limit = record_.wal.size / 8;
  bool is_backlogged =
      wal_.is_full() || wal_.get_queued_size() > std::min(soft_limit, kMaxQueuedSize);
  if (!is_backlogged && unapplied_size_ > soft_limit) {
    // Unapplied entries can only be rewritten, never freed. Groups that hold more than their share
    // wait first, so that a stalled group does not stop the others.
    const auto found = live_slots_.find(group);
    is_backlogged = found == live_slots_.end() || unapplied_size_ > 3 * soft_limit ||
                    found->second->live->index.get_unapplied_size() > soft_limit / slots_.size();
  }
  if (is_backlogged) backlogged_groups_.insert(group);
  return is_backlogged;
}

void ShardStore::notify_backlog_cleared() {
  if (backlogged_groups_.empty() || wal_.is_full()) return;
  loop_.defer_task(lifetime_.guard_callback([this, groups = std::exchange(backlogged_groups_, {})] {
    for (const GroupId group : groups) listener_.handle_backlog_cleared(group);
  }));
}

void ShardStore::set_format_level(FormatVersion level) {
  if (std::exchange(level_, level) == level) return;
  wal_.set_format_level(level);
  max_entry_size_ = wal_.get_max_entry_size();
  records_.get_table().convert_slots(record_.slot_count, level);
  write_shard_record(nullptr);
}

void ShardStore::write_shard_record(Task on_durable) {
  record_.wal.durable_position = wal_.get_durable_position();
  records_.write_slot(0, record_, level_, std::move(on_durable));
}

void ShardStore::run_when_wal_durable(Task task) {
  if (wal_.get_durable_position() == wal_.get_head()) {
    task();
  } else {
    waiting_tasks_.emplace_back(wal_.get_head(), std::move(task));
  }
}

void ShardStore::handle_wal_progress() {
  get_witness().record_wal_completion(get_wal_position());
  const WalSequence sequence = wal_.get_durable_sequence();
  while (!waiting_states_.empty() && waiting_states_.begin()->first <= sequence) {
    waiting_states_.extract(waiting_states_.begin()).mapped()();
  }
  if (waiting_states_.empty()) records_.end_delay();
  for (; !waiting_tasks_.empty() && waiting_tasks_.front().first <= wal_.get_durable_position();
       waiting_tasks_.pop_front()) {
    waiting_tasks_.front().second();
  }
  if (wal_.is_full() || !purges_.empty() || has_head_advanced()) schedule_reclaim();
  notify_backlog_cleared();
  continue_closing();
  if (std::exchange(notified_sequence_, sequence) < sequence) {
    listener_.handle_entries_durable(sequence);
  }
}

void ShardStore::close_store(Task on_closed) {
  is_closing_ = true;
  on_closed_ = std::move(on_closed);
  wal_.expedite_marker();
  continue_closing();
}

void ShardStore::continue_closing() {
  if (!on_closed_ || !wal_.is_idle()) return;
  wal_.stop_writing();
  record_.wal.tail = find_oldest_position();
  record_.wal.phase = WalPhase::kClosed;
  write_shard_record([this, on_closed = std::exchange(on_closed_, nullptr)]() mutable {
    records_.stop_writing();
    commit_hints_.stop_writing([this, on_closed = std::move(on_closed)]() mutable {
      wait_for_file_work(std::move(on_closed));
    });
  });
}

// A successor process may use the directory as soon as the store is closed.
void ShardStore::wait_for_file_work(Task on_done) {
  FileQueue* queue = &table_growth_;
  table_growth_.cancel_work();
  for (auto& [group, slot] : slots_) {
    slot.files.cancel_work();
    if (slot.files.is_running()) queue = &slot.files;
  }
  if (!queue->is_running()) {
    on_done();
    return;
  }
  queue->submit_work(
      [](io::Disk&) { return Result<>(); },
      [this, on_done = std::move(on_done)]() mutable { wait_for_file_work(std::move(on_done)); });
}

void ShardStore::handle_overwrite_error(const Error& error) {
  if (error.code == ErrorCode::kNoSpace) space_.release_for_overwrite();
  handle_file_error(error);
}

void ShardStore::handle_file_error(const Error& error) {
  if (error.code == ErrorCode::kNoSpace) {
    space_.report_no_space(error);
  } else {
    handle_fatal_error(error);
  }
}

void ShardStore::handle_fatal_error(const Error& error) {
  if (std::exchange(has_failed_, true)) return;
  hit_probe<"storage.fatal_error">();
  wal_.stop_writing();
  records_.stop_writing();
  log_error("event=storage_failed path={:?} error={:?}", path_, error.message);
  listener_.handle_fatal_error(error);
}

}  // namespace vrlog::storage
