// Boot, and the rules for damaged and old disks.
#include "base/log.h"
#include "base/probe.h"
#include "vsr/log_selection.h"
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

// Returns true once the log contains target, or committed entries have superseded it.
bool Replica::repair_chain(ChainTarget& target) {
  auto chain = staged_.trace_chain(target, log_, commit_);
  return chain && splice_chain(*std::move(chain));
}

// Counts this replica and the members that have told it their view since it booted.
std::size_t Replica::count_reported_members() const {
  return (is_member() ? 1 : 0) + peers_.count_peers([](const Peer& peer) {
    return peer.is_member() && peer.has_reported_view;
  });
}

// If true, every member rejects the votes of this replica's earlier boots, and none had reached
// the current view before it did so.
bool Replica::is_above_view_floor() const {
  return view_ > recovery_.get_view_floor() &&
         count_reported_members() == membership_.members.size() && !needs_epoch_confirmation();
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

bool Replica::may_join_view() const {
  if (get_fork()) return false;
  if (is_restored()) return is_above_view_floor();
  // A deposed primary's StartView is fresh too. Only other members know a forgotten promise.
  return is_fresh() || options_.cold_start_quorum != ColdStartQuorum::kStrict || !is_member() ||
         (count_reported_members() >= get_strict_quorum_size(membership_) &&
          view_ >= recovery_.get_view_floor());
}

// If head ends the epoch, an old disk may have acted in the next one, with only the members of that
// epoch as witnesses. Their reports raise recovery_.get_view_floor(). Returns nothing once enough
// have reported.
std::vector<NodeId> Replica::list_awaited_next_members(const format::Entry* head) const {
  const bool is_strict = !is_fresh() && options_.cold_start_quorum == ColdStartQuorum::kStrict;
  if (!(is_restored() || is_strict) || !is_member() || head == nullptr || head->op <= commit_ ||
      head->kind != format::EntryKind::kReconfigure) {
    return {};
  }
  const format::Membership next = get_next_membership(*head);
  if (!next.contains(identity_)) return {};
  std::vector<NodeId> nodes;
  for (const format::Member& member : next.members) {
    const Peer* peer = peers_.find_peer(member.node);
    if (member != identity_ && (peer == nullptr || !peer->has_reported_view))
      nodes.push_back(member.node);
  }
  if (!is_restored() && next.members.size() - nodes.size() >= get_strict_quorum_size(next))
    return {};
  return nodes;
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
  if (!is_restored() || current_.is_normal || is_above_view_floor()) return false;
  const StartView* start_view = find_start_view();
  return start_view != nullptr && start_view->is_serving && find_primary_peer()->is_connected();
}

void Replica::mark_restored(MonotonicTime now) {
  if (is_restored()) return;
  recovery_.mark_restored();
  advance_clock(now);
  recovery_.raise_view_floor(view_);
  writes_.mark_state_changed();
  leave_normal_status("its state was rolled back");
  advance_protocol();
}

void Replica::confirm_freshness(MonotonicTime now) {
  if (!recovery_.is_unproven()) return;
  recovery_.mark_fresh();
  advance_clock(now);
  advance_protocol();
}

void Replica::report_fork(Fork fork, MonotonicTime now) {
  advance_clock(now);
  stop_diverged_replica(fork.peer, fork.op);
  advance_protocol();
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

// Two committed logs differ, so a fault outside the fault model has occurred. Nothing is deleted.
void Replica::stop_diverged_replica(NodeId node, Op op) {
  if (get_fork()) return;
  log_error("event=log_diverged group={} node={} op={}", group_, node, op);
  ++statistics_.checksum_mismatch_count;
  recovery_.set_fork(Fork{.peer = node, .op = op});
  leave_normal_status("its committed log differs from a peer's");
}

}  // namespace vrlog::vsr
