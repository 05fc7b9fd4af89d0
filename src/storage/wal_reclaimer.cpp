#include "storage/wal_reclaimer.h"

#include "base/probe.h"
#include "format/features.h"
#include "storage/checkpoint_schedule.h"

namespace vrlog::storage {
namespace {

// Above this count, a delay bounds the share of the shard's time that passes take.
constexpr std::int64_t kMaxUndelayedGroupCount = 200;
constexpr Duration kReclaimDelayPerGroup = 10us;
constexpr Duration kMaxReclaimDelay = 10ms;
// A full ring has no writes that concurrent checkpoints could delay.
constexpr std::int64_t kFullRingConcurrency = 8;

// The rest of capacity takes the writes during a checkpoint, which are dozens even at a low rate.
std::uint64_t compute_max_applied_age(std::uint64_t capacity) {
  constexpr std::uint64_t kMinHeadroom = 128 * io::kBlockSize;
  return capacity - std::clamp(kMinHeadroom, capacity / 4, capacity / 2);
}

// Each active group takes a checkpoint whenever the head advances by max_age, and at a low rate
// that distance is mostly padding. Returns the interval at which writes of one block leave
// kTimePerCheckpoint for each group below format 5, whose checkpoint takes three syncs. See
// journal/design/many-partitions.md.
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

WalReclaimer::WalReclaimer(StoreContext& context, ReplicaCatalog& catalog,
                           Function<void(ReplicaSlot&)> on_blocked)
    : context_(context),
      catalog_(catalog),
      on_blocked_(std::move(on_blocked)),
      reclaim_timer_(context.loop.create_timer([this] { reclaim_space(); })) {}

void WalReclaimer::forget_replica(const ReplicaSlot& slot) {
  std::erase_if(tracked_slots_, [&](const TrackedSlot& tracked) { return tracked.slot == &slot; });
  applied_groups_.erase(slot.index);
}

void WalReclaimer::handle_checkpoint_durable(const ReplicaSlot& slot) {
  update_applied_group(slot);
  applied_groups_[slot.index].is_checkpoint_requested = false;
  if (!can_batch_checkpoints()) schedule_reclaim();
}

void WalReclaimer::update_applied_group(const ReplicaSlot& slot) {
  AppliedGroup& applied = applied_groups_[slot.index];
  applied.group = slot.group;
  applied.position = slot.live->index.get_oldest_applied_position();
  applied.uses_checkpoint_files =
      !has_feature(slot.live->durable.format_version, Feature::kCheckpointLog);
}

void WalReclaimer::visit_tracked_slots() {
  // A visit misses the CPU cache, and no entry this young is due for a checkpoint or a relocation.
  const WalPosition head = context_.wal.get_head();
  const bool may_skip = std::ssize(tracked_slots_) > kMaxUndelayedGroupCount && !needs_space_now();
  const std::uint64_t min_age = may_skip ? context_.record.wal.size / 8 : 0;
  std::vector<TrackedSlot> slots = std::exchange(tracked_slots_, {});
  tracked_slots_.reserve(slots.size());
  for (TrackedSlot& tracked : slots) {
    if ((tracked.is_scheduled && head - tracked.min_position < min_age) || visit_slot(tracked))
      tracked_slots_.push_back(tracked);
  }
}

// Returns whether the slot stays tracked.
bool WalReclaimer::visit_slot(TrackedSlot& tracked) {
  ReplicaSlot* slot = tracked.slot;
  LiveReplica& replica = *slot->live;
  replica.index.drop_abandoned_entries(replica.durable.log_view);
  update_applied_group(*slot);
  const bool has_queued_entries = replica.last_sequence > context_.wal.get_durable_sequence();
  if (has_queued_entries && context_.wal.is_full()) on_blocked_(*slot);
  // A queued relocation can add an entry that was abandoned meanwhile to the index again.
  replica.is_tracked = has_queued_entries || !replica.index.get_unapplied_entries().empty() ||
                       context_.wal.has_queued_relocations();
  tracked.is_scheduled = replica.index.get_oldest_applied_position() != kNoWalPosition;
  tracked.min_position = context_.wal.get_head();
  for (const WalEntry& entry : replica.index.get_unapplied_entries())
    tracked.min_position = std::min(tracked.min_position, entry.position);
  return replica.is_tracked;
}

void WalReclaimer::schedule_reclaim() {
  if (std::exchange(is_reclaim_scheduled_, true)) return;
  const auto group_count = static_cast<std::int64_t>(catalog_.get_slot_count());
  if (group_count > kMaxUndelayedGroupCount) {
    reclaim_timer_->start_timer(std::min(group_count * kReclaimDelayPerGroup, kMaxReclaimDelay));
  } else {
    context_.loop.defer_task(lifetime_.guard_callback([this] { reclaim_space(); }));
  }
}

void WalReclaimer::reclaim_space() {
  is_reclaim_scheduled_ = false;
  if (context_.is_stopped()) return;
  const WalGeometry& geometry = context_.wal.get_geometry();
  const WalPosition head = context_.wal.get_head();
  if (has_head_advanced()) last_reclaim_head_ = head;
  visit_tracked_slots();
  const WalPosition purge_position = purges_.empty() ? 0 : purges_.back().first;
  const std::uint64_t max_age = geometry.size / 8 * 3;
  // Rewriting entries that fill most of the space they span would gain nothing and never end.
  const std::uint64_t max_unapplied_age =
      std::clamp((context_.unapplied_size / 4 * 5) + (geometry.size / 8), max_age, geometry.size);
  WalPosition relocation_limit = head - max_unapplied_age;
  // An applied entry can hold the tail until the disk has space. Copies of later ones free nothing.
  if (context_.space.is_full())
    relocation_limit = std::min(relocation_limit, find_oldest_applied_position());
  relocate_entries(std::max(purge_position, relocation_limit));
  advance_tail();
  const bool needs_space = std::exchange(is_space_requested_, false) || context_.wal.is_full();
  request_checkpoints(std::max(purge_position, needs_space ? head - max_age : 0));
  finish_purges();
}

void WalReclaimer::request_checkpoints(WalPosition needed_position) {
  CheckpointLimits limits{
      .head = context_.wal.get_head(),
      .max_age = compute_max_applied_age(context_.wal.get_geometry().get_capacity()),
      .needed_position = needed_position,
      .needed_concurrency = (context_.wal.is_full() ? kFullRingConcurrency : 1) +
                            static_cast<std::int64_t>(catalog_.get_slot_count() / 32)};
  std::vector<ActiveGroup> groups;
  groups.reserve(applied_groups_.size());
  std::int64_t file_group_count = 0;
  absl::erase_if(applied_groups_, [&](const auto& item) {
    const auto& [slot_index, applied] = item;
    if (applied.position != kNoWalPosition) {
      groups.push_back(
          {applied.group, slot_index, applied.position, applied.is_checkpoint_requested});
      file_group_count += applied.uses_checkpoint_files ? 1 : 0;
      return false;
    }
    const bool is_recently_active = limits.head - applied.request_head < limits.max_age;
    limits.recently_active_count += is_recently_active ? 1 : 0;
    return !is_recently_active;
  });
  context_.wal.set_min_write_interval(compute_min_write_interval(file_group_count, limits.max_age));
  has_many_active_groups_ = groups.size() >= context_.options.min_batching_group_count;
  for (const GroupId group : select_due_groups(groups, limits)) request_checkpoint(group);
}

bool WalReclaimer::has_head_advanced() const {
  const std::uint64_t step_count = has_many_active_groups_ ? 128 : 32;
  return context_.wal.get_head() - last_reclaim_head_ >= context_.record.wal.size / step_count;
}

void WalReclaimer::request_checkpoint(GroupId group) {
  const ReplicaSlot* slot = catalog_.find_live_slot(group);
  if (slot == nullptr) return;
  AppliedGroup& applied = applied_groups_.at(slot->index);
  applied.is_checkpoint_requested = true;
  applied.request_head = context_.wal.get_head();
  context_.listener.handle_checkpoint_needed(group);
}

bool WalReclaimer::needs_space_now() const {
  const WalGeometry& geometry = context_.wal.get_geometry();
  return context_.wal.is_full() || !purges_.empty() ||
         context_.wal.get_head() - context_.wal.get_tail() + geometry.get_window_size() >
             geometry.get_capacity();
}

bool WalReclaimer::is_keeping_unreadable_block() const {
  return unreadable_position_ >= context_.record.wal.tail &&
         std::ranges::any_of(catalog_.get_slots(), [](const auto& item) {
           return item.second.live && item.second.live->durable.damage != format::LogDamage{};
         });
}

WalPosition WalReclaimer::find_oldest_applied_position() const {
  WalPosition oldest = kNoWalPosition;
  for (const auto& [slot_index, applied] : applied_groups_)
    oldest = std::min(oldest, applied.position);
  return oldest;
}

WalPosition WalReclaimer::find_oldest_position() const {
  WalPosition oldest = std::min(context_.wal.get_head(), catalog_.get_pinned_position());
  if (is_keeping_unreadable_block() && !needs_space_now())
    oldest = std::min(oldest, unreadable_position_);
  oldest = std::min(oldest, find_oldest_applied_position());
  for (const auto& [slot, min_position, is_scheduled] : tracked_slots_) {
    if (min_position < oldest) oldest = std::min(oldest, slot->live->index.get_oldest_position());
  }
  return oldest;
}

void WalReclaimer::relocate_entries(WalPosition limit) {
  if (context_.wal.has_queued_relocations()) return;
  std::vector<std::pair<WalEntry, WalIndex*>> entries;
  for (const auto& [slot, min_position, is_scheduled] : tracked_slots_) {
    if (min_position >= limit) continue;
    for (const WalEntry& entry : slot->live->index.get_unapplied_entries()) {
      if (entry.position < limit) entries.emplace_back(entry, &slot->live->index);
    }
  }
  std::ranges::sort(entries, {}, [](const auto& item) {
    return std::tie(item.first.position, item.first.group, item.first.id);
  });
  for (auto& [entry, index] : entries) {
    hit_probe<"storage.wal_entry_relocated">();
    context_.wal.relocate_entry(std::move(entry), *index);
  }
}

void WalReclaimer::advance_tail() {
  const WalGeometry& geometry = context_.wal.get_geometry();
  if (is_tail_advancing_) return;
  const WalPosition tail = find_oldest_position();
  if (tail - context_.wal.get_tail() < (needs_space_now() ? 1 : geometry.size / 32)) return;
  is_tail_advancing_ = true;
  // The indexes already count rewritten entries at their new position.
  context_.run_when_wal_durable([this, tail] {
    context_.record.wal.tail = tail;
    context_.write_shard_record([this, tail] {
      is_tail_advancing_ = false;
      context_.wal.advance_tail(tail);
      schedule_reclaim();
    });
  });
}

void WalReclaimer::purge_wal(Task on_done) {
  purges_.emplace_back(context_.wal.get_head(), std::move(on_done));
  schedule_reclaim();
}

void WalReclaimer::finish_purges() {
  while (!purges_.empty() && purges_.front().first <= context_.wal.get_tail()) {
    Task on_done = std::move(purges_.front().second);
    purges_.pop_front();
    on_done();
  }
}

}  // namespace vrlog::storage
