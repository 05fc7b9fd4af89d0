// Boot, and the rules for damaged and old disks.
#include "base/log.h"
#include "base/probe.h"
#include "vsr/protocol_entry.h"
#include "vsr/replica.h"

namespace vrlog::vsr {

// The log is the chain that ends at the recorded head, extended by entries prepared in log_view.
void Replica::recover_log(std::vector<format::Entry> entries) {
  const format::DurableState& durable = get_durable_state();
  format::EntryId head = durable.log_head;
  const auto extend_head = [&](format::EpochView prepared_in, format::EntryId id) {
    if (prepared_in == log_view_ && id.op > head.op) head = id;
  };
  for (const format::LostEntry& lost : durable.damage.lost_heads) {
    extend_head(lost.prepared_in, lost.id);
  }
  for (format::Entry& entry : entries) {
    if (entry.end_offset > durable.offset_limit) {
      hit_probe<"vsr.stale_durable_record">();
      recovery_.mark_restored();
      reserve_offsets_through(entry.end_offset);
    }
    extend_head(entry.prepared_in, entry.get_id());
    if (entry.op > commit_) staged_.add_entry(std::move(entry));
  }
  recorded_head_.emplace(durable.log_head);
  if (head != durable.log_head) lost_head_.emplace(head);
  // Storage can put a later checkpoint into the record without changing its other fields.
  if (commit_ > recorded_commit_) set_format_version(applied_state_.format_version);
  if (applied_state_.membership.epoch > view_.epoch) enter_epoch(applied_state_.membership);
  repair_holes();
  reserve_offsets_through(log_.get_end_offset(log_.get_head().op));
  if (has_holes()) hit_probe<"vsr.booted_with_holes">();
  if (has_holes() || recovery_.is_recovering()) {
    log_warning("event=log_damaged group={} has_holes={} is_head_unknown={} is_restored={}", group_,
                has_holes(), recovery_.is_head_unknown(), is_restored());
  }
}

void Replica::repair_holes() {
  if (!has_holes()) return;
  if (recorded_head_) {
    if (!repair_chain(*recorded_head_)) return;
    const format::EntryId head = std::exchange(recorded_head_, std::nullopt)->head;
    if (log_.contains(head)) commit_through(std::min(recorded_commit_, head.op));
  }
  if (lost_head_ && !repair_chain(*lost_head_)) return;
  lost_head_.reset();
  if (!is_started_) return;
  hit_probe<"vsr.holes_repaired">();
  log_info("event=holes_repaired group={} head={}", group_, log_.get_head().op);
  writes_.mark_state_changed();
}

std::vector<format::Entry> Replica::list_unapplied_entries() const {
  std::vector<format::Entry> entries;
  Op op = applied_;
  for (; log_.find_entry(op + 1) != nullptr; ++op) entries.push_back(*log_.find_entry(op + 1));
  if (has_holes()) {
    std::ranges::move(staged_.list_branch(get_durable_state().log_head, log_view_, op),
                      std::back_inserter(entries));
  }
  return entries;
}

// Returns true once the log contains target, or committed entries have superseded it.
bool Replica::repair_chain(ChainTarget& target) {
  auto chain = staged_.trace_chain(target, log_, commit_);
  return chain && splice_chain(*std::move(chain));
}

format::EntryId Replica::get_head_after_holes() const {
  return (lost_head_ ? lost_head_ : recorded_head_)->head;
}

void Replica::record_repair_reply(NodeId sender, bool has_progress) {
  if (has_progress) {
    failed_repair_sources_.clear();
    readable_prefix_.reset();
  } else if (has_holes() && (!current_.target || current_.target->head == get_head_after_holes())) {
    failed_repair_sources_.insert(sender);
  }
}

Replica::ReadablePrefix Replica::find_readable_prefix() const {
  const Op head = log_.get_head().op;
  ReadablePrefix prefix{.head = log_.get_head(), .end_offset = log_.get_end_offset(head)};
  if (!has_holes()) return prefix;
  Offset previous_end_offset = prefix.end_offset;
  for (const format::Entry& entry :
       staged_.list_branch(get_durable_state().log_head, log_view_, head)) {
    if (get_parent_id(entry) == prefix.head) {
      prefix.head = entry.get_id();
      prefix.end_offset = entry.end_offset;
    } else {
      prefix.omits_records |= ends_epoch(entry) || (entry.kind == format::EntryKind::kCommand &&
                                                    entry.end_offset > previous_end_offset);
    }
    previous_end_offset = entry.end_offset;
  }
  return prefix;
}

void Replica::detect_unrepairable_hole() {
  const auto may_fill_hole = [this](const Peer& peer) {
    return peer.member_incarnation && !peer.is_stopped() &&
           !failed_repair_sources_.contains(peer.node);
  };
  if (has_holes() && !readable_prefix_ && is_member() && peers_.count_peers(may_fill_hole) == 0)
    readable_prefix_ = find_readable_prefix();
}

// The members of a later epoch can have the entry.
bool Replica::can_end_log_at_hole() const {
  return has_unrepairable_hole() && !needs_salvage() && !is_behind_hint();
}

bool Replica::needs_epoch_confirmation() const {
  if (membership_.members.size() > 1 || !is_member() ||
      recovery_.is_epoch_confirmed(membership_.epoch))
    return false;
  const bool suspects_rollback = options_.cold_start_quorum == ColdStartQuorum::kStrict ||
                                 now_.time_since_epoch() < options_.boot_wait;
  return is_restored() || (!is_fresh() && suspects_rollback);
}

void Replica::confirm_epoch(MonotonicTime now) {
  advance_clock(now);
  const auto is_in_later_epoch = [this](const Peer& peer) {
    return peer.heartbeat.view.epoch > membership_.epoch;
  };
  if (membership_hint_.epoch > membership_.epoch || peers_.count_peers(is_in_later_epoch) > 0)
    return;
  if (is_restored()) {
    hit_probe<"vsr.restored_epoch_confirmed">();
    log_info("event=epoch_confirmed group={} epoch={}", group_, membership_.epoch);
  }
  recovery_.confirm_epoch(membership_.epoch);
  advance_protocol();
}

std::size_t Replica::count_peer_votes() const {
  return peers_.count_peers([this](const Peer& peer) { return peer.find_vote(view_) != nullptr; });
}

// The members that vote first must intersect every majority, so that one has each committed entry.
bool Replica::may_vote_after_damage() const {
  return !recovery_.has_lost_completed_writes() || recovery_.is_loss_confirmed() ||
         count_peer_votes() + membership_.get_majority_size() > membership_.members.size();
}

// The others' votes must cover every committed entry. Restored members wait for each other here.
bool Replica::may_vote_after_restore() const {
  const std::size_t vote_count = peers_.count_stopped_members(membership_) + count_peer_votes();
  return is_above_view_floor() &&
         (recovery_.is_loss_confirmed() ||
          vote_count >= std::min(membership_.get_majority_size(), membership_.members.size() - 1));
}

// A founder that was created in a later epoch has a log_view of epoch 0, and no vote, until it
// holds the entry that opened that epoch. Its log has only committed entries, as in enter_epoch.
void Replica::adopt_opened_epoch() {
  if (!is_member() || log_view_.epoch == view_.epoch ||
      applied_state_.membership.epoch < view_.epoch)
    return;
  hit_probe<"vsr.late_founder_caught_up">();
  log_view_ = {.epoch = view_.epoch};
  writes_.mark_log_replaced();
}

bool Replica::needs_new_incarnation() const {
  if (!is_restored() || get_fork() || current_.is_normal || is_above_view_floor()) return false;
  const StartView* start_view = find_start_view();
  return start_view != nullptr && start_view->is_serving && find_primary_peer()->is_connected() &&
         may_extend_commit(start_view->head);
}

void Replica::seal_group(MonotonicTime now) {
  advance_clock(now);
  mark_sealed();
  advance_protocol();
}

void Replica::mark_sealed() {
  if (std::exchange(is_sealed_, true)) return;
  log_info("event=replica_sealed group={} head={}", group_, log_.get_head().op);
  writes_.mark_state_changed();
}

}  // namespace vrlog::vsr
