#include "storage/wal_index.h"

#include "base/probe.h"

namespace vrlog::storage {

WalEntry make_wal_entry(const format::Entry& entry, WalPosition position) {
  return {entry.group, entry.prepared_in, entry.get_id(), entry.version,
          entry.frame, position,          entry.parent};
}

WalIndex::WalIndex(Op checkpoint, std::uint64_t granularity, std::uint64_t& total_unapplied_size)
    : checkpoint_(checkpoint),
      applied_(checkpoint),
      granularity_(granularity),
      total_unapplied_size_(total_unapplied_size) {}

WalIndex::~WalIndex() {
  if (unapplied_size_ != 0) total_unapplied_size_ -= unapplied_size_;
}

void WalIndex::add_entry(WalEntry entry) {
  if (entry.id.op <= applied_) {
    add_applied_entry(entry);
    return;
  }
  auto next = unapplied_.end();
  if (!unapplied_.empty() && entry.id <= unapplied_.back().id) {
    next = std::ranges::lower_bound(unapplied_, entry.id, {}, &WalEntry::id);
    if (next->id == entry.id) {
      if (entry.is_in_ring()) set_position(*next, entry.position);
      return;
    }
  }
  add_size(entry);
  const std::ptrdiff_t index = next - unapplied_.begin();
  unapplied_.push_element(std::move(entry));
  std::rotate(unapplied_.begin() + index, unapplied_.end() - 1, unapplied_.end());
}

void WalIndex::mark_applied(Op op, format::EpochView prepared_in) {
  applied_ = std::max(applied_, op);
  applied_view_ = std::max(applied_view_, prepared_in);
  for (; !unapplied_.empty() && unapplied_.front().id.op <= applied_; unapplied_.pop_front()) {
    add_applied_entry(unapplied_.front());
    subtract_size(unapplied_.front());
  }
}

void WalIndex::advance_checkpoint(Op op) {
  checkpoint_ = std::max(checkpoint_, op);
  mark_applied(op, {});
  unapplied_.shrink_if_empty();
  std::erase_if(spans_, [&](const AppliedSpan& span) { return span.last_op <= op; });
  std::erase_if(applied_overflow_, [&](const WalEntry& entry) { return entry.id.op <= op; });
}

void WalIndex::drop_abandoned_entries(format::EpochView log_view) {
  // Views never decrease along a log, and the log of log_view contains what that view committed.
  if (applied_view_ != log_view) return;
  const auto drop_if_abandoned = [&](const WalEntry& entry) {
    if (entry.prepared_in >= log_view) return false;
    hit_probe<"storage.abandoned_entry_dropped">();
    subtract_size(entry);
    return true;
  };
  unapplied_.erase(std::ranges::remove_if(unapplied_, drop_if_abandoned).begin(), unapplied_.end());
}

void WalIndex::set_overflow_file(format::EntryId id, OverflowFile file) {
  WalEntry* entry = find_entry(id);
  if (entry != nullptr && !std::exchange(entry->overflow_file, std::move(file)))
    ++unapplied_overflow_count_;
}

void WalIndex::release_ring_space(format::EntryId id) {
  WalEntry* entry = find_entry(id);
  if (entry != nullptr && entry->overflow_file) set_position(*entry, kNoWalPosition);
}

const WalEntry* WalIndex::find_unapplied_entry(format::EntryId id) const {
  const auto found = std::ranges::lower_bound(unapplied_, id, {}, &WalEntry::id);
  return found != unapplied_.end() && found->id == id ? &*found : nullptr;
}

WalEntry* WalIndex::find_entry(format::EntryId id) {
  return const_cast<WalEntry*>(find_unapplied_entry(id));
}

bool WalIndex::has_overflow_version_outside(format::VersionRange range) const {
  const auto is_outside = [&](const WalEntry& entry) {
    return entry.overflow_file && !range.contains(entry.version);
  };
  return std::ranges::any_of(unapplied_, is_outside) ||
         std::ranges::any_of(applied_overflow_, is_outside);
}

WalPosition WalIndex::get_oldest_applied_position() const {
  return spans_.empty() ? kNoWalPosition : spans_.front().position;
}

WalPosition WalIndex::get_oldest_position() const {
  WalPosition oldest = get_oldest_applied_position();
  for (const WalEntry& entry : unapplied_) oldest = std::min(oldest, entry.position);
  return oldest;
}

void WalIndex::add_applied_entry(const WalEntry& entry) {
  if (entry.id.op <= checkpoint_) return;
  if (entry.overflow_file) applied_overflow_.emplace_back(entry).frame = {};
  if (!entry.is_in_ring()) return;
  const Op last_op = spans_.empty() ? entry.id.op : std::max(entry.id.op, spans_.back().last_op);
  while (!spans_.empty() && spans_.back().position > entry.position) spans_.pop_back();
  if (spans_.empty() || entry.position - spans_.back().position >= granularity_) {
    spans_.push_back({.position = entry.position});
  }
  spans_.back().last_op = last_op;
}

void WalIndex::set_position(WalEntry& entry, WalPosition position) {
  subtract_size(entry);
  entry.position = position;
  add_size(entry);
}

void WalIndex::add_size(const WalEntry& entry) {
  unapplied_size_ += entry.get_ring_size();
  total_unapplied_size_ += entry.get_ring_size();
  if (entry.overflow_file) ++unapplied_overflow_count_;
}

void WalIndex::subtract_size(const WalEntry& entry) {
  unapplied_size_ -= entry.get_ring_size();
  total_unapplied_size_ -= entry.get_ring_size();
  if (entry.overflow_file) --unapplied_overflow_count_;
}

}  // namespace vrlog::storage
