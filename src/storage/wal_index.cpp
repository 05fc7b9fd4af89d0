#include "storage/wal_index.h"

#include "base/probe.h"

namespace vrlog::storage {

WalEntry make_wal_entry(const format::Entry& entry, WalPosition position) {
  return {entry.group, entry.prepared_in, entry.get_id(), entry.version, entry.frame, position};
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
      next->position = entry.position;
      return;
    }
  }
  unapplied_size_ += entry.frame.size();
  total_unapplied_size_ += entry.frame.size();
  if (next == unapplied_.end()) {
    unapplied_.push_back(std::move(entry));
  } else {
    unapplied_.insert(next, std::move(entry));
  }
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
  std::erase_if(spans_, [&](const AppliedSpan& span) { return span.last_op <= op; });
}

void WalIndex::drop_abandoned_entries(format::EpochView log_view) {
  // Views never decrease along a log, and the log of log_view contains what that view committed.
  if (applied_view_ != log_view) return;
  std::erase_if(unapplied_, [&](const WalEntry& entry) {
    if (entry.prepared_in >= log_view) return false;
    hit_probe<"storage.abandoned_entry_dropped">();
    subtract_size(entry);
    return true;
  });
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
  const Op last_op = spans_.empty() ? entry.id.op : std::max(entry.id.op, spans_.back().last_op);
  while (!spans_.empty() && spans_.back().position > entry.position) spans_.pop_back();
  if (spans_.empty() || entry.position - spans_.back().position >= granularity_) {
    spans_.push_back({.position = entry.position});
  }
  spans_.back().last_op = last_op;
}

void WalIndex::subtract_size(const WalEntry& entry) {
  unapplied_size_ -= entry.frame.size();
  total_unapplied_size_ -= entry.frame.size();
}

}  // namespace vrlog::storage
