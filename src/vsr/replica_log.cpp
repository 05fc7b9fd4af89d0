// Changes to the log: offset reservation, appending, committing, applying and checkpoints.
#include "base/log.h"
#include "base/probe.h"
#include "vsr/protocol_entry.h"
#include "vsr/replica.h"

namespace vrlog::vsr {

// Writes complete in order, so at most the last pending_count entries are not durable.
Op Replica::get_durable_op() const {
  const Op head = log_.get_head().op;
  return head -
         std::min<std::uint64_t>(writes_.get_pending_entry_count(), head - log_.get_base_op());
}

// While this is true, a backup leaves new entries with its peers.
bool Replica::is_backlogged() const {
  return log_.get_size_after(get_durable_op()) > 2 * options_.max_pipeline_size ||
         log_.get_position(commit_) - log_.get_position(applied_) > options_.max_pipeline_size ||
         is_saving_space() || effects_.should_defer_entries();
}

// The entry can be of a later epoch, if a restore has lost the one that opened that epoch.
bool Replica::ends_epoch(const format::Entry& entry) const {
  return entry.kind == format::EntryKind::kReconfigure && entry.prepared_in.epoch >= view_.epoch;
}

bool Replica::has_pending_reconfiguration() const {
  const Op head = log_.get_head().op;
  return head > commit_ && ends_epoch(*log_.find_entry(head));
}

bool Replica::reserve_offsets(std::uint64_t offset_count, MonotonicTime now) {
  advance_clock(now);
  const bool is_reserved = reserve_offsets_through(log_.get_end_offset(log_.get_head().op) +
                                                   static_cast<std::int64_t>(offset_count));
  write_state_if_needed();
  return is_reserved;
}

// Keeps one to two blocks reserved beyond end_offset, and returns whether it is durably reserved.
bool Replica::reserve_offsets_through(Offset end_offset) {
  if (offset_limit_ - end_offset < options_.offset_block_size) {
    offset_limit_ = end_offset + (2 * options_.offset_block_size);
    writes_.mark_state_changed();
    ++statistics_.offset_reservation_count;
  }
  return end_offset <= get_durable_state().offset_limit;
}

// Returns whether entry may be written now. If not, a write of the durable record will allow it.
bool Replica::admit_entry(const format::Entry& entry) {
  return reserve_offsets_through(entry.end_offset) &&
         get_durable_state().checkpoint.entry.op >= installed_op_;
}

void Replica::append_entry(format::Entry entry) {
  // Before start_protocol, every entry comes from the WAL.
  if (is_started_) {
    writes_.start_entry_write(now_);
    effects_.write_entry(entry);
  }
  log_.append_entry(std::move(entry));
}

// Only memory changes. The WAL keeps the old branch until a durable record names another one.
void Replica::truncate_after(Op op) {
  const Op head = log_.get_head().op;
  if (op >= head) return;
  CHECK(op >= commit_, "group={} op={} commit={}", group_, op, commit_);
  hit_probe<"vsr.log_truncated">();
  // After a fork, they can have been committed without this replica's knowledge.
  log_info("event=log_truncated group={} first_op={} last_op={} start_offset={} end_offset={}",
           group_, op + 1, head, log_.get_end_offset(op), log_.get_end_offset(head));
  if (const auto entries = list_possibly_forked_entries(op); is_started_ && !entries.empty())
    effects_.archive_entries(entries);
  statistics_.truncated_entry_count += head - op;
  log_.truncate_after(op);
}

// Replaces the entries from the first op of chain. Returns false if that has to wait for a write.
bool Replica::splice_chain(std::vector<format::Entry> chain) {
  if (chain.empty()) return true;
  if (is_started_ && (effects_.should_defer_entries() || !admit_entry(chain.back()))) return false;
  truncate_after(chain.front().op - 1);
  for (format::Entry& entry : chain) append_entry(std::move(entry));
  return true;
}

void Replica::commit_through(Op op) {
  if (op <= commit_) return;
  statistics_.committed_entry_count += op - commit_;
  // A new primary announces its first commit.
  needs_advance_ |= current_.view_start_op > commit_ && current_.view_start_op <= op;
  commit_ = op;
  staged_.discard_through(op);
  const format::Entry& entry = *log_.find_entry(op);
  if (op > recorded_commit_) set_format_version(get_next_format_version(entry));

  if (ends_epoch(entry)) {
    // No correct primary prepares an entry after this one.
    truncate_after(op);
    enter_epoch(get_next_membership(entry));
    // All members start view 0 with the same log, so it needs no view change.
    if (is_fresh() && is_started_) enter_normal_status();
  }
}

void Replica::set_format_version(FormatVersion version) {
  if (version == format_version_) return;
  log_info("event=format_changed group={} from={} to={}", group_, format_version_, version);
  format_version_ = version;
  if (!has_feature(version, Feature::kPairings)) pairing_ = {};
  writes_.mark_state_changed();
  needs_advance_ = true;
}

const format::Entry* Replica::take_committed_entry() {
  if (applied_ == commit_) return nullptr;
  const format::Entry* entry = log_.find_entry(++applied_);
  applied_state_.format_version = get_next_format_version(*entry);
  if (entry->kind == format::EntryKind::kReconfigure) {
    applied_state_.membership = get_next_membership(*entry);
  }
  return entry;
}

std::size_t Replica::get_cache_size() const {
  return log_.get_position(applied_) - log_.get_position(log_.get_base_op());
}

bool Replica::trim_cache(std::size_t max_size, std::size_t max_backlog_size) {
  // Freeing the thousands of entries that a peer has needed would stall the event loop.
  constexpr std::uint64_t kMinStepCount = 32;
  const std::uint64_t max_count = kMinStepCount + ((applied_ - log_.get_base_op()) / 32);
  const Op last_op = std::min(applied_, get_durable_op());
  for (std::uint64_t count = 0; log_.get_base_op() < last_op && get_cache_size() > max_size;
       ++count) {
    // A member that is being upgraded would otherwise need a state transfer.
    const bool is_needed = log_.get_base_op() >= replicated_op_ && is_primary();
    if (is_needed && (get_cache_size() <= kUnreplicatedSizeFactor * max_size ||
                      (get_cache_size() <= max_backlog_size && !has_incomplete_backlog_)))
      break;
    if (count == max_count) return false;
    has_incomplete_backlog_ = is_needed;
    log_.trim_first_entry();
  }
  return true;
}

void Replica::record_checkpoint(const format::CheckpointId& checkpoint, MonotonicTime now) {
  CHECK(checkpoint.entry.op <= applied_, "group={} op={} applied={}", group_, checkpoint.entry.op,
        applied_);
  advance_clock(now);
  if (checkpoint.entry.op < checkpoint_.entry.op) return;
  checkpoint_ = checkpoint;
  writes_.mark_state_changed();
  write_state_if_needed();
}

void Replica::install_checkpoint(const format::CheckpointId& checkpoint,
                                 const AppliedState& applied, MonotonicTime now) {
  const Op op = checkpoint.entry.op;
  CHECK(op >= applied_, "group={} op={} applied={}", group_, op, applied_);
  advance_clock(now);
  if (!may_install_checkpoint(checkpoint.entry)) {
    report_fork({.op = op}, now);
    return;
  }
  log_info("event=checkpoint_installed group={} op={} previous_commit={}", group_, op, commit_);
  if (log_.contains(checkpoint.entry)) {
    hit_probe<"vsr.checkpoint_inside_log">();
    commit_through(op);
  } else {
    // The log is shorter than the checkpoint or conflicts with it, so no entry of it is needed.
    hit_probe<"vsr.checkpoint_replaces_log">();
    handle_unknown_commit();
    log_ = Log(checkpoint);
    commit_ = installed_op_ = op;
    staged_.discard_through(op);
    writes_.mark_log_replaced();
    if (op > recorded_commit_) set_format_version(applied.format_version);
    if (applied.membership.epoch > view_.epoch) enter_epoch(applied.membership);
  }
  applied_ = op;
  applied_state_ = applied;
  digest_.reset();
  checkpoint_ = checkpoint;
  reserve_offsets_through(checkpoint.end_offset);
  writes_.mark_state_changed();
  fetcher_.reset_requests();
  advance_protocol();
}

}  // namespace vrlog::vsr
