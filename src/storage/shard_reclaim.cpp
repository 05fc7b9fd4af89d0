// Freeing WAL space. An old entry is covered by a checkpoint if it is applied, and is written again
// otherwise. The tail then moves past it.
#include "base/probe.h"
#include "storage/checkpoint_schedule.h"
#include "storage/shard_store.h"

namespace vrlog::storage {
namespace {

// reclaim_space visits every slot. Above this count, a delay bounds its share of the shard's time.
constexpr std::size_t kMaxUndelayedSlotCount = 200;
constexpr Duration kReclaimDelayPerSlot = 10us;
// A full ring has no writes that concurrent checkpoints could delay.
constexpr std::int64_t kFullRingConcurrency = 8;

// The rest of capacity takes the writes during a checkpoint, which are dozens even at a low rate.
std::uint64_t compute_max_applied_age(std::uint64_t capacity) {
  constexpr std::uint64_t kMinHeadroom = 128 * io::kBlockSize;
  return capacity - std::clamp(kMinHeadroom, capacity / 4, capacity / 2);
}

// Each active group takes a checkpoint whenever the head advances by max_age, and at a low rate
// that distance is mostly padding. Returns the interval at which writes of one block leave
// kTimePerCheckpoint for each group. See journal/many-partitions.md.
Duration compute_min_write_interval(std::int64_t active_count, std::uint64_t max_age) {
  constexpr Duration kTimePerCheckpoint = 17'500us;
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
  if (has_head_advanced()) last_reclaim_head_ = head;
  for (auto& [group, slot] : slots_) {
    if (!slot.live) continue;
    slot.live->index.drop_abandoned_entries(slot.live->durable.log_view);
    if (wal_.is_full()) adopt_checkpoint(slot);
  }
  const WalPosition purge_position = purges_.empty() ? 0 : purges_.back().position;
  const std::uint64_t max_age = geometry.size / 8 * 3;
  // Rewriting entries that fill most of the space they span would gain nothing and never end.
  const std::uint64_t max_unapplied_age =
      std::clamp((unapplied_size_ / 4 * 5) + (geometry.size / 8), max_age, geometry.size);
  relocate_entries(std::max(purge_position, head - max_unapplied_age));
  advance_tail();
  request_checkpoints(std::max(purge_position, wal_.is_full() ? head - max_age : 0));
  finish_purges();
}

void ShardStore::request_checkpoints(WalPosition needed_position) {
  CheckpointLimits limits{.head = wal_.get_head(),
                          .max_age = compute_max_applied_age(wal_.get_geometry().get_capacity()),
                          .needed_position = needed_position,
                          .needed_concurrency = (wal_.is_full() ? kFullRingConcurrency : 1) +
                                                (std::ssize(slots_) / 32)};
  std::vector<ActiveGroup> groups;
  for (const auto& [group, slot] : slots_) {
    if (!slot.live) continue;
    const WalPosition position = slot.live->index.get_oldest_applied_position();
    if (position != kNoWalPosition) {
      groups.push_back({group, slot.index, position, slot.live->is_checkpoint_requested});
    } else if (limits.head - slot.live->checkpoint_request_head < limits.max_age) {
      ++limits.recently_active_count;
    }
  }
  wal_.set_min_write_interval(compute_min_write_interval(std::ssize(groups), limits.max_age));
  has_many_active_groups_ = groups.size() >= min_batching_group_count_;
  for (const GroupId group : select_due_groups(groups, limits)) request_checkpoint(group);
}

bool ShardStore::has_head_advanced() const {
  const std::uint64_t step_count = has_many_active_groups_ ? 128 : 32;
  return wal_.get_head() - last_reclaim_head_ >= record_.wal.size / step_count;
}

void ShardStore::request_checkpoint(GroupId group) {
  if (!live_slots_.contains(group)) return;
  LiveReplica& replica = *get_live_slot(group).live;
  replica.is_checkpoint_requested = true;
  replica.checkpoint_request_head = wal_.get_head();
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
  if (tail - wal_.get_tail() < (needs_space_now() ? 1 : geometry.size / 32)) return;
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
    const Result<> result = purge.level ? check_format_versions(*purge.level) : Result<>();
    if (result) newest_version_ = purge.level.value_or(newest_version_);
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
