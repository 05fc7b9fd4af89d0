#include "storage/shard_store.h"

#include "base/probe.h"
#include "format/features.h"
#include "storage/shard_recovery.h"

namespace vrlog::storage {

ShardStore::ShardStore(io::EventLoop& loop, RecoveredShard& shard, ShardListener& listener)
    : ShardStore(loop, std::exchange(shard.image, nullptr), listener) {}

ShardStore::ShardStore(io::EventLoop& loop, const std::shared_ptr<ShardImage>& image,
                       ShardListener& listener)
    : lock_(image->lock),
      context_(loop, *image, listener, [this] { handle_wal_progress(); }),
      catalog_(context_, *image,
               {.on_retired =
                    [this](const ReplicaSlot& slot) {
                      reclaimer_.forget_replica(slot);
                      notify_backlog_cleared();
                    },
                .on_unpinned =
                    [this] {
                      reclaimer_.schedule_reclaim();
                      checkpoints_.get_log().schedule_compaction();
                    }}),
      reclaimer_(context_, catalog_, [this](ReplicaSlot& slot) { adopt_checkpoint(slot); }),
      overflow_(context_, catalog_,
                {.rewrite_state =
                     [this](ReplicaSlot& slot, Task on_durable) {
                       submit_state(slot, slot.live->submitted.state, std::move(on_durable));
                     },
                 .on_checked = [this] { handle_overflow_checked(); }}),
      checkpoints_(
          context_, std::move(image->log_files),
          [this] { return reclaimer_.can_batch_checkpoints(); },
          [this] {
            if (context_.wal.is_full()) reclaimer_.schedule_reclaim();
          }),
      commit_hints_(loop, image->path, image->commit_hints),
      max_entry_size_(context_.wal.get_max_entry_size()),
      shard_count_(image->shard_count),
      directory_id_(image->directory_id) {
  context_.record_version(checkpoints_.get_log().get_newest_version());
  reclaimer_.set_unreadable_position(image->scan.first_unreadable_position);
  overflow_.open_files(image->overflow_files);
  for (const ScannedEntry& scanned : image->scan.entries) {
    ReplicaSlot& slot = catalog_.get_live_slot(scanned.entry.group);
    reclaimer_.track_replica(slot, context_.wal.get_tail());
    slot.live->index.add_entry(make_wal_entry(scanned.entry, scanned.position));
  }
}

ShardStore::~ShardStore() = default;

void ShardStore::create_replica(const format::DurableState& state, Task on_created) {
  context_.record_version(state.format_version);
  catalog_.enqueue_change(state.group, {.state = state, .on_done = std::move(on_created)});
}

void ShardStore::remove_replica(GroupId group, Task on_removed) {
  catalog_.enqueue_change(group, {.on_done = std::move(on_removed)});
}

std::string ShardStore::get_segment_directory(GroupId group) const {
  return get_segment_path(get_replica_path(context_.path, group));
}

void ShardStore::witness_replica(GroupId group, const WitnessedReplica& replica) {
  if (const ReplicaSlot* slot = catalog_.find_live_slot(group)) {
    get_witness().record_replica(slot->index, replica);
  } else if (!context_.is_closing) {
    catalog_.get_slots().at(group).witnessed = replica;
  }
}

void ShardStore::submit_replica_work(GroupId group,
                                     Function<Result<>(io::Disk&, const std::string&)> work,
                                     Task on_done) {
  if (context_.is_closing) return;
  catalog_.get_slots().at(group).files.submit_work(
      [work = std::move(work), path = get_replica_directory(group)](io::Disk& disk) mutable {
        return work(disk, path);
      },
      std::move(on_done));
}

WalSequence ShardStore::append_entry(const format::Entry& entry) {
  CHECK(entry.frame.size() <= max_entry_size_, "entry size={} max_entry_size={}",
        entry.frame.size(), max_entry_size_);
  ReplicaSlot& slot = catalog_.get_live_slot(entry.group);
  if (context_.is_closing) return UINT64_MAX;
  reclaimer_.track_replica(slot, context_.wal.get_head());
  LiveReplica& replica = *slot.live;
  context_.record_version(entry.version);
  return replica.last_sequence = context_.wal.append_entry(make_wal_entry(entry), replica.index);
}

void ShardStore::write_state(const format::DurableState& state, Task on_durable) {
  ReplicaSlot& slot = catalog_.get_live_slot(state.group);
  if (context_.is_closing) return;
  ++context_.statistics.state_write_count;
  if (slot.live->last_sequence <= context_.wal.get_durable_sequence()) {
    submit_state(slot, state, std::move(on_durable));
    return;
  }
  // The groups of a handover request their writes together. If the idle ones went first, the others
  // would wait for that whole batch while their clients are stalled. See
  // journal/design/view-change.md.
  context_.records.delay_next_batch();
  // The state may name the checkpoint that frees the space for the entries before it.
  if (context_.wal.is_full()) reclaimer_.schedule_reclaim();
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
  if (slot.live->index.has_unapplied_overflow()) record_overflow_head(*slot.live, state);
  // Clients wait for the two writes of a view change.
  const bool is_view_change =
      state.view != record.state.view || state.log_view != record.state.log_view;
  record.state = state;
  context_.record_version(state.format_version);
  record.durable_wal_position = context_.wal.get_durable_position();
  context_.records.write_slot(
      slot.index, record, record.state.format_version,
      slot.live->lifetime.guard_callback(
          [this, &slot, state = std::move(state), on_durable = std::move(on_durable)]() mutable {
            handle_state_durable(slot, state);
            if (on_durable) on_durable();
          }),
      is_view_change ? RecordRedundancy::kOnePair : RecordRedundancy::kAllCopies);
}

void ShardStore::handle_state_durable(ReplicaSlot& slot, const format::DurableState& state) {
  LiveReplica& replica = *slot.live;
  const bool has_new_checkpoint = replica.durable.checkpoint != state.checkpoint;
  replica.durable = state;
  if (!has_new_checkpoint) return;
  replica.index.advance_checkpoint(state.checkpoint.entry.op);
  checkpoints_.delete_old_checkpoints(slot);
  reclaimer_.handle_checkpoint_durable(slot);
  notify_backlog_cleared();
}

// The replica's own state would wait for its queued entries, and those for this checkpoint.
void ShardStore::adopt_checkpoint(ReplicaSlot& slot) {
  const LiveReplica& replica = *slot.live;
  format::CheckpointId newest = replica.submitted.state.checkpoint;
  for (const StoredCheckpoint& stored : replica.checkpoints) {
    // That of a state transfer is beyond the applied entries, but no other can cover them.
    if (stored.is_written && stored.id.entry.op > newest.entry.op) newest = stored.id;
  }
  if (newest == replica.submitted.state.checkpoint) return;
  hit_probe<"storage.checkpoint_adopted">();
  format::DurableState state = replica.submitted.state;
  state.checkpoint = newest;
  submit_state(slot, std::move(state), nullptr);
}

void ShardStore::write_checkpoint(GroupId group, format::EntryId entry, Offset end_offset,
                                  VersionedContent content,
                                  Function<void(format::CheckpointId)> on_durable,
                                  CheckpointOptions options) {
  ReplicaSlot& slot = catalog_.get_live_slot(group);
  if (context_.is_closing) return;
  checkpoints_.write_checkpoint(slot, {entry, end_offset}, std::move(content), std::move(options),
                                std::move(on_durable));
}

std::optional<std::pair<Offset, Offset>> ShardStore::pin_carried_records(GroupId group,
                                                                         FormatVersion version) {
  if (!has_feature(version, Feature::kCheckpointLog) ||
      catalog_.get_slot_count() < context_.options.min_carrying_replica_count) {
    return std::nullopt;
  }
  return storage::pin_carried_records(*catalog_.get_live_slot(group).live, version);
}

bool ShardStore::is_checkpoint_in_log(GroupId group) const {
  const LiveReplica& replica = *catalog_.get_live_slot(group).live;
  const StoredCheckpoint* stored = replica.find_checkpoint(replica.durable.checkpoint);
  return stored != nullptr && stored->root;
}

bool ShardStore::has_carried_records(GroupId group) const {
  const std::vector<StoredCheckpoint>& checkpoints =
      catalog_.get_live_slot(group).live->checkpoints;
  return !checkpoints.empty() && !checkpoints.back().runs.empty();
}

void ShardStore::mark_applied(const format::Entry& entry) {
  ReplicaSlot& slot = catalog_.get_live_slot(entry.group);
  slot.live->index.mark_applied(entry.op, entry.prepared_in);
  slot.live->last_applied = entry.get_id();
  commit_hints_.set_hint(slot.index, entry.get_id());
  if (reclaimer_.is_awaited()) reclaimer_.schedule_reclaim();
  notify_backlog_cleared();
}

bool ShardStore::exceeds_queue_limit(std::uint64_t factor) const {
  constexpr std::uint64_t kMaxQueuedSize = 4 << 20;
  return context_.wal.get_queued_size() >
         factor * std::min(context_.record.wal.size / 8, kMaxQueuedSize);
}

bool ShardStore::is_backlogged(GroupId group) {
  const bool is_backlogged = context_.wal.is_full() || exceeds_queue_limit() ||
                             exceeds_unapplied_limit(group) || is_denied_ring_space(group);
  if (is_backlogged) backlogged_groups_.insert(group);
  return is_backlogged;
}

bool ShardStore::admit_peer_entries(std::size_t size) {
  // Covers the first entry of a view, and a deletion of records.
  constexpr std::size_t kMaxExemptSize = 1024;
  if (size <= kMaxExemptSize) return true;
  // The log of a view change is stored at once, and may exceed the limit by itself.
  size = std::min(size, max_entry_size_);
  const auto is_within_limit = [&](WalPosition tail) {
    const std::uint64_t used_size =
        context_.wal.get_head() - tail + context_.wal.get_queued_size() + size;
    return used_size <= context_.record.wal.size / 8 * 5 ||
           (!is_disk_full() && used_size * shard_count_ <= get_disk_space().available_bytes);
  };
  // The recorded tail lags, but costs no visit of the groups.
  if (is_within_limit(context_.wal.get_tail()) ||
      is_within_limit(reclaimer_.find_oldest_position()))
    return true;
  reclaimer_.request_space();
  overflow_.request_space();
  return false;
}

bool ShardStore::is_denied_ring_space(GroupId group) {
  // It lies between the limit of admit_peer_entries and the smallest capacity.
  const std::uint64_t max_used_size = context_.record.wal.size / 16 * 11;
  if (group.topic != kConsumerGroupTopic || !is_disk_full() ||
      context_.wal.get_head() - context_.wal.get_tail() <= max_used_size)
    return false;
  reclaimer_.request_space();
  return true;
}

// Unapplied entries can only be rewritten, never freed. Groups that hold more than their share wait
// first, so that a stalled group does not stop the others.
bool ShardStore::exceeds_unapplied_limit(GroupId group) {
  const std::uint64_t soft_limit = context_.record.wal.size / 8;
  if (context_.unapplied_size <= soft_limit && !overflow_.has_files()) return false;
  ReplicaSlot* slot = catalog_.find_live_slot(group);
  if (slot == nullptr) return true;
  WalIndex& index = slot->live->index;
  index.drop_abandoned_entries(slot->live->durable.log_view);
  // The overflow may lack disk space, which only a deletion frees. A full disk admits no append.
  const bool is_exempt = group == kControlGroup || is_disk_full();
  if (context_.unapplied_size > 3 * soft_limit) {
    overflow_.request_space();
    if (!is_exempt) return true;
  }
  // The group that has just freed space does not take it again before the waiting ones.
  if (!is_exempt && is_notification_due_ && context_.unapplied_size > 2 * soft_limit) return true;
  return index.has_unapplied_overflow() ||
         (context_.unapplied_size > soft_limit &&
          index.get_unapplied_size() > soft_limit / catalog_.get_slot_count());
}

void ShardStore::handle_overflow_checked() {
  reclaimer_.schedule_reclaim();
  if (context_.wal.is_full()) overflow_.request_space();
  notify_backlog_cleared();
}

void ShardStore::notify_backlog_cleared() {
  if (backlogged_groups_.empty() || context_.wal.is_full() ||
      std::exchange(is_notification_due_, true))
    return;
  context_.loop.defer_task(lifetime_.guard_callback([this] { resume_backlogged_groups(); }));
}

void ShardStore::resume_backlogged_groups() {
  is_notification_due_ = false;
  // The group whose last append is the oldest goes first.
  std::vector<std::pair<WalSequence, GroupId>> groups;
  for (const GroupId group : std::exchange(backlogged_groups_, {})) {
    const ReplicaSlot* slot = catalog_.find_live_slot(group);
    groups.emplace_back(slot != nullptr ? slot->live->last_sequence : 0, group);
  }
  std::ranges::sort(groups);
  for (const auto& [sequence, group] : groups) context_.listener.handle_backlog_cleared(group);
}

void ShardStore::set_format_level(FormatVersion level) {
  if (std::exchange(context_.level, level) == level) return;
  context_.wal.set_format_level(level);
  max_entry_size_ = context_.wal.get_max_entry_size();
  context_.records.get_table().convert_slots(context_.record.slot_count, level);
  context_.write_shard_record(nullptr);
}

void ShardStore::purge_newer_formats(FormatVersion level, Function<void(Result<>)> on_done) {
  set_format_level(std::min(context_.level, level));
  Task purge_log = [this, level, on_done = std::move(on_done)]() mutable {
    purge_checkpoint_log(level, std::move(on_done));
  };
  context_.write_shard_record([this, purge_log = std::move(purge_log)]() mutable {
    reclaimer_.purge_wal(std::move(purge_log));
  });
}

void ShardStore::purge_checkpoint_log(FormatVersion level, Function<void(Result<>)> on_done) {
  if (const Result<> checked = check_format_versions(level); !checked) return on_done(checked);
  for (auto& [group, slot] : catalog_.get_slots()) {
    std::erase_if(slot.orphaned_parts,
                  [&](const SharedPart& part) { return part->version > level; });
  }
  checkpoints_.get_log().purge_newer_files(
      level, [this, level, on_done = std::move(on_done)]() mutable {
        Result<> result = check_format_versions(level);
        if (result && checkpoints_.get_log().get_newest_version() > level) {
          result = make_error(ErrorCode::kFailedPrecondition,
                              "a checkpoint above format version={} was written during the purge",
                              level);
        }
        if (result) context_.newest_version = level;
        on_done(result);
      });
}

std::vector<GroupId> ShardStore::list_states_below(FormatVersion version) {
  std::vector<GroupId> groups;
  for (const auto& [group, slot] : catalog_.get_slots()) {
    if (slot.live && slot.live->durable.format_version < version) groups.push_back(group);
  }
  return groups;
}

Result<> ShardStore::check_format_versions(FormatVersion level) {
  for (const auto& [group, slot] : catalog_.get_slots()) {
    if (!slot.changes.empty()) {
      return make_error(ErrorCode::kFailedPrecondition, "group={} is being created or removed",
                        group);
    }
    if (!slot.live) continue;
    const LiveReplica& replica = *slot.live;
    std::string_view item;
    if (std::max(replica.durable.format_version, replica.submitted.state.format_version) > level) {
      item = "durable record";
    }
    for (const StoredCheckpoint& stored : replica.checkpoints) {
      if (stored.id == replica.durable.checkpoint && stored.version > level) item = "checkpoint";
    }
    for (const WalEntry& entry : replica.index.get_unapplied_entries()) {
      if (entry.version > level) item = "log entry";
    }
    if (item.empty()) continue;
    return make_error(ErrorCode::kFailedPrecondition, "group={} has a {} above format version={}",
                      group, item, level);
  }
  if (has_version_outside({.max = level})) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "an entry above format version={} was appended during the purge", level);
  }
  return {};
}

void ShardStore::handle_wal_progress() {
  get_witness().record_wal_completion(get_wal_position());
  const WalSequence sequence = context_.wal.get_durable_sequence();
  while (!waiting_states_.empty() && waiting_states_.begin()->first <= sequence) {
    waiting_states_.extract(waiting_states_.begin()).mapped()();
  }
  if (waiting_states_.empty()) context_.records.end_delay();
  context_.run_waiting_tasks();
  reclaimer_.handle_wal_progress();
  if (context_.wal.is_full() || context_.options.should_always_overflow) overflow_.request_space();
  notify_backlog_cleared();
  continue_closing();
  if (std::exchange(notified_sequence_, sequence) == sequence) return;
  if (context_.wal.is_unlinked()) handle_lost_wal();
  if (!is_wal_lost_) context_.listener.handle_entries_durable(sequence);
}

void ShardStore::close_store(Task on_closed) {
  context_.is_closing = true;
  on_closed_ = std::move(on_closed);
  context_.wal.expedite_marker();
  continue_closing();
}

std::shared_ptr<const void> ShardStore::take_closed_slots() {
  for (auto& [group, slot] : catalog_.get_slots()) {
    if (slot.live) slot.live->index.detach_from_total();
  }
  return std::make_shared<std::map<GroupId, ReplicaSlot>>(std::move(catalog_.get_slots()));
}

void ShardStore::continue_closing() {
  if (!on_closed_ || !context_.wal.is_idle()) return;
  context_.wal.stop_writing();
  context_.record.wal.tail = reclaimer_.find_oldest_position();
  context_.record.wal.phase = WalPhase::kClosed;
  context_.write_shard_record([this, on_closed = std::exchange(on_closed_, nullptr)]() mutable {
    context_.records.stop_writing();
    commit_hints_.stop_writing([this, on_closed = std::move(on_closed)]() mutable {
      wait_for_file_work(std::move(on_closed));
    });
  });
}

// A successor process may use the directory as soon as the store is closed.
void ShardStore::wait_for_file_work(Task on_done) {
  std::vector<FileQueue*> queues = catalog_.list_file_queues();
  std::ranges::copy(checkpoints_.get_log().list_file_queues(), std::back_inserter(queues));
  queues.push_back(&overflow_.get_file_queue());
  std::ranges::for_each(queues, &FileQueue::cancel_work);
  const auto running = std::ranges::find_if(queues, &FileQueue::is_running);
  if (running == queues.end()) return on_done();
  (*running)->submit_work(
      [](io::Disk&) { return Result<>(); },
      [this, on_done = std::move(on_done)]() mutable { wait_for_file_work(std::move(on_done)); });
}

}  // namespace vrlog::storage
