// Entering views and epochs, voting, and installing the log of a view.
#include "base/log.h"
#include "base/probe.h"
#include "vsr/log_selection.h"
#include "vsr/protocol_entry.h"
#include "vsr/replica.h"

namespace vrlog::vsr {
namespace {

constexpr std::uint32_t kMaxTimeoutDoublings = 4;

}  // namespace

// Starts to make view durable. The current view continues until then, so during a handover that
// write stalls no client.
void Replica::request_view(View view) {
  if (view <= next_view_) return;
  next_view_ = view;
  writes_.mark_state_changed();
}

void Replica::enter_view(format::EpochView view) {
  CHECK(view > view_, "group={} view={} current_view={}", group_, view, view_);
  if (view.epoch == view_.epoch) {
    log_info("event=view_change_started group={} view={} primary={}", group_, view,
             membership_.get_primary(view.view).node);
    ++statistics_.view_change_count;
  }
  if (log_view_ < view_) ++failed_view_count_;
  view_ = view;
  current_ = {};
  restart_view_deadline();
}

void Replica::restart_view_deadline() {
  const std::uint32_t factor = 1U << std::min(failed_view_count_, kMaxTimeoutDoublings);
  current_.deadline =
      now_ + (is_founding() ? get_replica_timeout() : options_.failure_timeout * factor);
}

// The log holds only committed entries here, up to or beyond the one that opened the epoch.
void Replica::enter_epoch(const format::Membership& membership) {
  CHECK(commit_ == log_.get_head().op, "group={} commit={} head={}", group_, commit_,
        log_.get_head().op);
  membership_ = membership;
  if (membership_hint_.epoch <= membership.epoch) membership_hint_ = {};
  peers_.set_membership(membership, now_);
  enter_view({.epoch = membership.epoch});
  next_view_ = view_.view;
  log_view_ = view_;
  // The earlier epochs are decided, and nothing was acknowledged in this one.
  recorded_head_.reset();
  lost_head_.reset();
  recovery_.handle_epoch_entered();
  // The partner's log ends the epoch, and such a log proves no replica fresh.
  end_pairing();
  writes_.mark_log_replaced();
  needs_advance_ = true;
  ++statistics_.reconfiguration_count;
  log_info("event=epoch_started group={} epoch={} member_count={} is_member={}", group_,
           membership.epoch, membership.members.size(), is_member());
}

// log_view_ stays equal to view_, so the replica neither votes in this view nor leads it again.
void Replica::leave_normal_status(std::string_view reason) {
  if (current_.is_normal) {
    log_info("event=view_left group={} view={} reason={:?}", group_, view_, reason);
  }
  current_ = {.deadline = current_.deadline};
  needs_advance_ = true;
}

std::optional<DoViewChange> Replica::make_vote() const {
  if (log_view_ == view_ || !is_view_durable() || !is_member() ||
      (get_durable_state().log_view.epoch < view_.epoch && !may_vote_with_earlier_log()) ||
      !may_vote_after_loss() || (is_restored() && !may_vote_after_restore()) ||
      !may_vote_after_damage() || needs_epoch_confirmation()) {
    return std::nullopt;
  }
  DoViewChange vote{.log_view = log_view_,
                    .head = log_.get_head(),
                    .has_holes = has_holes() || (has_lost_writes_ && recovery_.is_head_unknown()),
                    .is_recovering = recovery_.is_recovering()};
  if (is_loss_confirmed() && vote.is_recovering && can_end_log_at_hole()) {
    vote.head = std::max(vote.head, readable_prefix_->head);
  } else if (has_holes()) {
    vote.head = get_head_after_holes();
  }
  return vote;
}

// A disk that was rolled back may have forgotten that it led a view up to the view floor.
bool Replica::may_lead_view() const {
  return log_view_ < view_ && (view_ > recovery_.get_view_floor() || is_fresh());
}

// Nothing about the selection is written or sent until it is installed, so later votes may change
// it.
void Replica::select_target() {
  const std::optional<DoViewChange> own_vote = may_lead_view() ? make_vote() : std::nullopt;
  std::vector<Vote> votes;
  if (own_vote) {
    votes.push_back({.node = identity_.node, .scope = get_vote_scope(), .message = *own_vote});
    for (const Peer& peer : peers_) {
      if (const DoViewChange* vote = peer.find_vote(view_)) {
        votes.push_back({.node = peer.node, .scope = get_vote_scope(peer), .message = *vote});
      }
    }
    votes.insert(votes.end(), peers_.count_stopped_members(membership_),
                 {.message = {.is_recovering = true}});
  }
  const std::vector<Vote> logs = select_logs(std::move(votes), membership_);
  if (logs.empty()) {
    current_.target.reset();
    return;
  }
  // Each log is tried until every peer has failed to supply its missing entry.
  const Vote& selected = logs[fetcher_.get_failed_round_count() % logs.size()];
  if (!may_extend_commit(selected.message.head)) {
    current_.target.reset();
    verify_shorter_log(selected.node, selected.message.head.op);
  } else if (!current_.target || current_.target->head != selected.message.head) {
    current_.target.emplace(selected.message.head);
  }
  current_.target_source = selected.node;
}

// Returns the StartView of the current view if its primary sent it after this replica booted.
const StartView* Replica::find_start_view() const {
  const Peer* primary = find_primary_peer();
  if (primary == nullptr || !primary->is_member() || !primary->echoes_nonce() ||
      primary->has_forked || primary->heartbeat.view != view_) {
    return nullptr;
  }
  return primary->heartbeat.find_message<StartView>();
}

void Replica::follow_start_view() {
  const bool may_join = may_join_view();
  if (!may_join) current_.target.reset();
  const StartView* start_view = find_start_view();
  // The target stays fixed while the primary's head moves, so catch-up finishes under load.
  if (start_view == nullptr || current_.target) return;
  if (!may_extend_commit(start_view->head)) {
    verify_shorter_log(get_view_primary().node, start_view->head.op);
  } else if (may_join) {
    current_.target.emplace(start_view->head);
    current_.target_source = get_view_primary().node;
  }
}

void Replica::advance_view_change() {
  repair_holes();
  adopt_opened_epoch();
  current_.awaited_next_members.clear();
  if (is_view_primary()) {
    select_target();
  } else {
    follow_start_view();
  }
  if (!current_.target) return;
  auto chain = staged_.trace_chain(*current_.target, log_, commit_);
  // A log that branches off below commit_ belongs to an obsolete view, or to a fork.
  if (!chain || contradicts_commit(current_.target->missing)) return;
  const format::EntryId head = current_.target->head;
  current_.awaited_next_members =
      list_awaited_next_members(chain->empty() ? log_.find_entry(head.op) : &chain->back());
  std::size_t chain_size = 0;
  for (const format::Entry& entry : *chain) chain_size += entry.frame.size();
  if (chain_size > 0 && !effects_.has_entry_space(chain_size)) return;
  if (!current_.awaited_next_members.empty()) return;
  if (is_view_primary()) record_asserted_votes(head.op + 1);
  if (!splice_chain(*std::move(chain))) return;
  const Op last_op = log_.contains(head) ? std::max(head.op, commit_) : commit_;
  // Later entries of this view may have been acknowledged before.
  const format::Entry* next = log_.find_entry(last_op + 1);
  if (next != nullptr && next->prepared_in != view_) truncate_after(last_op);
  enter_normal_status();
}

// The log is now that of view_. One write of the durable record switches both on disk.
void Replica::enter_normal_status() {
  const Op head = log_.get_head().op;
  recovery_.handle_log_installed(has_pending_reconfiguration());
  // A confirmed loss can include committed entries.
  recorded_commit_ = std::min(recorded_commit_, head);
  recorded_head_.reset();
  lost_head_.reset();
  log_view_ = view_;
  writes_.mark_log_replaced();
  staged_.discard_prepared_before(view_);
  has_been_normal_ = current_.is_normal = true;
  current_.target.reset();
  failed_view_count_ = 0;
  fetcher_.reset_requests();
  log_info("event=view_started group={} view={} primary={} head={} commit={}", group_, view_,
           get_view_primary().node, head, commit_);
  if (!is_view_primary()) return;
  for (Op op = applied_ + 1; op <= head; ++op) {
    if (is_blocking(log_.find_entry(op)->kind)) current_.blocking_op = op;
  }
  if (current_.blocking_op > commit_) hit_probe<"vsr.blocking_entry_inherited">();
  for (Peer& peer : peers_) peer.stream = {.sent = head, .window_start = log_.get_position(head)};
}

}  // namespace vrlog::vsr
