// Freeing WAL space. Once an entry is three eighths of the ring behind the head, an applied one is
// covered by a checkpoint and an unapplied one is written again. The tail then moves past it.
// With hundreds of active groups, checkpoints dominate the disk's load. The groups then take them
// in rotation instead: less often, at an even rate, and in the order of their record slots.
#include "base/probe.h"
#include "storage/shard_store.h"

namespace vrlog::storage {
namespace {

// reclaim_space visits every slot. Above this count, a delay bounds its share of the shard's time.
constexpr std::size_t kMaxUndelayedSlotCount = 200;
constexpr Duration kReclaimDelayPerSlot = 10us;
constexpr std::uint64_t kStepsPerRotation = 128;

// Each active group takes a checkpoint whenever the head advances by max_age, and at a low rate
// that distance is mostly padding. Returns the interval at which writes of one block leave
// kTimePerCheckpoint for each group. See journal/many-partitions.md.
Duration compute_min_write_interval(std::int64_t active_count, std::uint64_t max_age) {
  constexpr Duration kTimePerCheckpoint = 10ms;
  // A shorter interval would save few writes, because a write itself takes about half of it.
  constexpr Duration kMinInterval = 500us;
  constexpr Duration kMaxInterval = 3ms;
  const Duration interval =
      active_count * kTimePerCheckpoint / static_cast<std::int64_t>(max_age / io::kBlockSize);
  return interval < kMinInterval ? Duration::zero() : std::min(interval, kMaxInterval);
}

}  // namespace

void ShardStore::schedule_reclaim() {
  if (std::exchange(is_reclaim_scheduled_, true)) return;
  if (slots_.size() > kMaxUndelayedSlotCount) {
    reclaim_timer_->start_timer(std::ssize(slots_) * kReclaimDelayPerSlot);
  } else {
    loop_.defer_task(lifetime_.guard_callback([this] { reclaim_space(); }));
  }
}

void ShardStore::reclaim_space() {
  is_reclaim_scheduled_ = false;
  if (is_closing_ || has_failed_) return;
  const WalGeometry& geometry = wal_.get_geometry();
  const WalPosition head = wal_.get_head();
  if (head - last_reclaim_head_ >= geometry.size / 32) {
    last_reclaim_head_ = head;
    // WAL writes would wait behind the syncs of all groups. Eight steps spread those over a quarter
    // of the ring, and the groups then stay out of phase.
    checkpoint_quota_ = (live_slots_.size() + 7) / 8;
    space_.poll_space();
  }
  std::int64_t active_count = 0;
  for (auto& [group, slot] : slots_) {
    if (!slot.live) continue;
    active_count += slot.live->index.get_oldest_applied_position() != kNoWalPosition ? 1 : 0;
    slot.live->index.drop_abandoned_entries(slot.live->durable.log_view);
    if (wal_.is_full()) adopt_checkpoint(slot);
  }
  const WalPosition purge_position = purges_.empty() ? 0 : purges_.back().position;
  const std::uint64_t max_age = geometry.size / 8 * 3;
  wal_.set_min_write_interval(compute_min_write_interval(active_count, max_age));
  is_rotating_ = active_count >= std::max(min_rotation_group_count_, std::ssize(slots_) / 4);
  // Rewriting entries that fill most of the space they span would gain nothing and never end.
  const std::uint64_t max_unapplied_age =
      std::clamp((unapplied_size_ / 4 * 5) + (geometry.size / 8), max_age, geometry.size);
  relocate_entries(std::max(purge_position, head - max_unapplied_age));
  advance_tail();
  std::uint64_t urgent_age = wal_.is_full() ? max_age : geometry.size / 8 * 5;
  if (is_rotating_) {
    urgent_age = geometry.get_capacity() / 8 * 7;
    checkpoint_quota_ = wal_.is_full() ? compute_paced_quota(head - max_age) : 0;
  }
  if (!purges_.empty()) checkpoint_quota_ = compute_paced_quota(purge_position);
  request_checkpoints(std::max(purge_position, head - max_age), head - urgent_age);
  finish_purges();
}

std::size_t ShardStore::compute_paced_quota(WalPosition limit) const {
  const std::size_t max_count = 1 + (live_slots_.size() / 32);
  const std::size_t count = std::ranges::count_if(live_slots_, [&](const auto& item) {
    const LiveReplica& replica = *item.second->live;
    return replica.is_checkpoint_requested && replica.index.get_oldest_applied_position() < limit;
  });
  return max_count - std::min(count, max_count);
}

void ShardStore::advance_rotation() {
  const WalPosition head = wal_.get_head();
  if (!is_rotating_ || slots_.empty()) {
    rotation_head_ = head;
    return;
  }
  const std::uint64_t size_per_slot =
      1 + (wal_.get_geometry().get_capacity() / 4 * 3 / slots_.size());
  const std::uint64_t due_count = (head - rotation_head_) / size_per_slot;
  if (due_count <= slots_.size() / kStepsPerRotation) return;
  rotation_head_ += due_count * size_per_slot;
  std::vector<GroupId> groups;
  auto next = slots_.upper_bound(last_rotated_group_);
  for (std::size_t count = std::min(due_count, slots_.size()); count > 0; --count, ++next) {
    if (next == slots_.end()) next = slots_.begin();
    last_rotated_group_ = next->first;
    if (find_unrequested_position(next->second) != kNoWalPosition) groups.push_back(next->first);
  }
  for (const GroupId group : groups) request_checkpoint(group);
}

WalPosition ShardStore::find_unrequested_position(const ReplicaSlot& slot) {
  if (!slot.live || slot.live->is_checkpoint_requested) return kNoWalPosition;
  return slot.live->index.get_oldest_applied_position();
}

void ShardStore::request_checkpoint(GroupId group) {
  if (!live_slots_.contains(group)) return;
  get_live_slot(group).live->is_checkpoint_requested = true;
  listener_.handle_checkpoint_needed(group);
}

bool ShardStore::needs_space_now() const {
  const WalGeometry& geometry = wal_.get_geometry();
  return wal_.is_full() || !purges_.empty() ||
         wal_.get_head() - wal_.get_tail() + geometry.get_window_size() > geometry.get_capacity();
}

WalPosition ShardStore::find_oldest_position() const {
  WalPosition oldest = wal_.get_head();
  for (const auto& [group, slot] : slots_) {
    oldest =
        std::min(oldest, slot.live ? slot.live->index.get_oldest_position() : slot.pinned_position);
  }
  return oldest;
}

void ShardStore::relocate_entries(WalPosition limit) {
  if (wal_.has_queued_relocations()) return;
  std::vector<std::pair<WalEntry, WalIndex*>> entries;
  for (auto& [group, slot] : slots_) {
    if (!slot.live) continue;
    for (const WalEntry& entry : slot.live->index.get_unapplied_entries()) {
      if (entry.position < limit) entries.emplace_back(entry, &slot.live->index);
    }
  }
  std::ranges::sort(entries, {}, [](const auto& item) {
    return std::tie(item.first.position, item.first.group, item.first.id);
  });
  for (auto& [entry, index] : entries) {
    hit_probe<"storage.wal_entry_relocated">();
    wal_.relocate_entry(std::move(entry), *index);
  }
}

void ShardStore::request_checkpoints(WalPosition limit, WalPosition urgent_limit) {
  std::vector<std::pair<WalPosition, GroupId>> candidates;
  for (const auto& [group, slot] : slots_) {
    const WalPosition position = find_unrequested_position(slot);
    if (position < limit) candidates.emplace_back(position, group);
  }
  std::ranges::sort(candidates);
  for (const auto& [position, group] : candidates) {
    if (checkpoint_quota_ > 0) {
      --checkpoint_quota_;
    } else if (position >= urgent_limit) {
      return;
    }
    request_checkpoint(group);
  }
}

void ShardStore::adopt_checkpoint(ReplicaSlot& slot) {
  const LiveReplica& replica = *slot.live;
  format::CheckpointId newest = replica.submitted.state.checkpoint;
  for (const LiveReplica::Checkpoint& file : replica.checkpoints) {
    // That of a state transfer is beyond the applied entries, but no other can cover them.
    if (file.is_written && file.id.entry.op > newest.entry.op) newest = file.id;
  }
  // A group without queued entries can write its own state.
  if (newest == replica.submitted.state.checkpoint ||
      replica.last_sequence <= wal_.get_durable_sequence()) {
    return;
  }
  hit_probe<"storage.checkpoint_adopted">();
  format::DurableState state = replica.submitted.state;
  state.checkpoint = newest;
  submit_state(slot, std::move(state), nullptr);
}

void ShardStore::advance_tail() {
  const WalGeometry& geometry = wal_.get_geometry();
  if (is_tail_advancing_) return;
  const WalPosition tail = find_oldest_position();
  if (tail - wal_.get_tail() < (needs_space_now() ? 1 : geometry.size / 16)) return;
  is_tail_advancing_ = true;
  // The indexes already count rewritten entries at their new position.
  run_when_wal_durable([this, tail] {
    record_.wal.tail = tail;
    write_shard_record([this, tail] {
      is_tail_advancing_ = false;
      wal_.advance_tail(tail);
      schedule_reclaim();
    });
  });
}

void ShardStore::purge_newer_formats(FormatVersion level, Function<void(Result<>)> on_done) {
  set_format_level(std::min(level_, level));
  write_shard_record([this, level, on_done = std::move(on_done)]() mutable {
    purges_.push_back({level, wal_.get_head(), std::move(on_done)});
    schedule_reclaim();
  });
}

void ShardStore::finish_purges() {
  while (!purges_.empty() && purges_.front().position <= wal_.get_tail()) {
    Purge purge = std::move(purges_.front());
    purges_.pop_front();
    const Result<> result = check_format_versions(purge.level);
    if (result) newest_version_ = purge.level;
    purge.on_done(result);
  }
}

Result<> ShardStore::check_format_versions(FormatVersion level) const {
  for (const auto& [group, slot] : slots_) {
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
    for (const LiveReplica::Checkpoint& file : replica.checkpoints) {
      if (file.id == replica.durable.checkpoint && file.version > level) item = "checkpoint";
    }
    for (const WalEntry& entry : replica.index.get_unapplied_entries()) {
      if (entry.version > level) item = "log entry";
    }
    if (item.empty()) continue;
    return make_error(ErrorCode::kFailedPrecondition, "group={} has a {} above format version={}",
                      group, item, level);
  }
  if (wal_.has_version_outside({.max = level})) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "an entry above format version={} was appended during the purge", level);
  }
  return {};
}

}  // namespace vrlog::storage
