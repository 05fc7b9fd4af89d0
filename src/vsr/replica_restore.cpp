// How a group without an intact majority resumes, once an operator has accepted the loss.
#include "base/log.h"
#include "vsr/replica.h"

namespace vrlog::vsr {

const format::Membership& Replica::get_latest_membership() const {
  return is_behind_hint() ? membership_hint_ : membership_;
}

bool Replica::has_working_view() const {
  if (is_primary()) return announced_.is_serving;
  // A primary without a majority keeps its view, but cannot promote a lost member's learner.
  return current_.is_normal && !suspects_primary() && !is_local_member_lost();
}

// The latest membership has a member on this node that this replica is not, and the others cannot
// replace that member.
bool Replica::is_local_member_lost() const {
  const format::Membership& latest = get_latest_membership();
  if ((is_member() && !is_behind_hint()) || latest.find_member(identity_.node) == nullptr ||
      get_fork() || (is_primary() && announced_.is_serving)) {
    return false;
  }
  const auto is_serving = [](const Peer& peer) {
    const auto* start_view = peer.heartbeat.find_message<StartView>();
    return peer.is_heard() && start_view != nullptr && start_view->is_serving;
  };
  const auto is_fresh_member = [&](const Peer& peer) {
    return peer.is_connected() && latest.contains({peer.node, peer.heartbeat.incarnation}) &&
           peer.heartbeat.view.epoch == latest.epoch &&
           peer.heartbeat.vote_scope == VoteScope::kMajority;
  };
  return peers_.count_peers(is_serving) == 0 &&
         peers_.count_peers(is_fresh_member) < latest.get_majority_size();
}

bool Replica::needs_loss_confirmation() const {
  const bool has_lost_entries =
      is_restored() || recovery_.has_lost_completed_writes() || can_end_log_at_hole();
  return !is_loss_confirmed() && ((has_lost_entries && is_member()) || is_local_member_lost());
}

void Replica::confirm_loss(MonotonicTime now) {
  advance_clock(now);
  recovery_.set_loss_confirmed(true);
  if (awaits_partner()) end_pairing();
  advance_protocol();
}

// The nodes of the latest membership all have the highest commit point that any peer reports.
bool Replica::have_commits_converged() const {
  const format::Membership& latest = get_latest_membership();
  return std::ranges::all_of(peers_, [&](const Peer& peer) {
    if (peer.is_stopped()) return true;
    if (latest.find_member(peer.node) != nullptr)
      return peer.is_connected() && peer.heartbeat.commit == get_commit_id();
    return !peer.is_heard() || peer.has_forked || peer.heartbeat.commit.op <= commit_;
  });
}

bool Replica::is_hinted_epoch_lost() const {
  if (!is_behind_hint()) return false;
  std::size_t lacking_count = membership_hint_.find_member(identity_.node) != nullptr ? 1 : 0;
  for (const Peer& peer : peers_) {
    if (membership_hint_.find_member(peer.node) == nullptr || !peer.is_heard()) continue;
    const Heartbeat& heartbeat = peer.heartbeat;
    const bool is_peer_operating =
        heartbeat.view_message && heartbeat.find_message<DoViewChange>() == nullptr;
    if (peer.has_forked || peer.is_stopped() || heartbeat.commit.op > commit_ ||
        (is_peer_operating && heartbeat.view.epoch > view_.epoch)) {
      return false;
    }
    if (peer.echoes_nonce()) ++lacking_count;
  }
  return lacking_count >= membership_hint_.get_majority_size();
}

// The result equals a boot of that member on a restored disk, so the same rules make it safe: it
// hears from every member, joins only a later view, and counts toward no majority.
void Replica::replace_lost_member() {
  leave_normal_status("the loss of its member is confirmed");
  end_pairing();
  if (is_behind_hint()) {
    membership_ = std::exchange(membership_hint_, {});
    peers_.set_membership(membership_, now_);
    enter_view({.epoch = membership_.epoch});
    next_view_ = view_.view;
  }
  identity_ = *membership_.find_member(identity_.node);
  ++boot_id_;
  recovery_.mark_restored();
  recovery_.raise_view_floor({.epoch = view_.epoch, .view = next_view_});
  peers_.renew_nonces();
  for (Peer& peer : peers_) peer.has_reported_view = false;
  writes_.mark_state_changed();
  log_warning("event=lost_member_replaced group={} epoch={} end_offset={}", group_,
              membership_.epoch, log_.get_end_offset(log_.get_head().op));
}

// Returns the lowest view, from the current one on, that may start only because of confirm_loss.
View Replica::find_view_after_loss() const { return std::max(view_.view, min_view_after_loss_); }

// With an intact majority the next view loses nothing, and can have any number.
bool Replica::awaits_min_view() const {
  if (!is_loss_confirmed() || !recovery_.is_recovering() || view_.view == find_view_after_loss())
    return false;
  const auto is_intact = [](const Peer& peer) {
    return peer.is_connected_member() && peer.heartbeat.vote_scope != VoteScope::kAllMembers;
  };
  return peers_.count_peers(is_intact) < membership_.get_majority_size();
}

// A confirmation does not revive an epoch that has ended, or may have.
bool Replica::may_vote_after_loss() const {
  if (!is_loss_confirmed()) return true;
  return !(is_restored() && (is_behind_hint() || is_hint_outdated_)) && !awaits_min_view();
}

void Replica::skip_views(View view, MonotonicTime now) {
  if (!is_primary() || next_view_ >= view) return;
  advance_clock(now);
  request_view(leadership_.find_next_view(view, identity_.node));
  advance_protocol();
}

// The entry that opened this epoch is lost, and a log from an earlier one takes its place.
bool Replica::may_vote_with_earlier_log() const {
  return is_restored() && is_loss_confirmed() && have_commits_converged();
}

// If every member has left since the backup, no log of that time takes part in a view change. The
// present members fetch only committed entries, and the stored commit point trails those that were
// acknowledged. No later history exists that this could contradict.
void Replica::commit_former_log() {
  if (!is_restored() || !is_member() || has_holes() || !is_hinted_epoch_lost()) return;
  const auto is_new_and_heard = [this](const format::Member& member) {
    return membership_.find_member(member.node) == nullptr && has_reported_since_boot(member.node);
  };
  const auto is_ahead = [this](const Peer& peer) { return peer.heartbeat.commit.op > commit_; };
  if (std::ranges::all_of(membership_hint_.members, is_new_and_heard) &&
      peers_.count_peers(is_ahead) == 0 &&
      (has_all_reports() || now_.time_since_epoch() >= 2 * options_.failure_timeout)) {
    commit_through(log_.get_head().op - (has_pending_reconfiguration() ? 1U : 0U));
  }
}

void Replica::advance_restore() {
  commit_former_log();
  detect_unrepairable_hole();
  if (!is_loss_confirmed()) return;
  // The vote then omits entries that were acknowledged, so it must count toward no majority.
  if (can_end_log_at_hole() && !recovery_.is_recovering()) {
    recovery_.mark_completed_writes_lost();
    writes_.mark_state_changed();
  }
  if (has_working_view() && !recovery_.is_recovering()) return recovery_.set_loss_confirmed(false);
  if (is_hint_outdated_ && !recovery_.has_lost_completed_writes()) return;
  // No membership names the restored nodes that have left the group, so their heartbeats need time
  // to arrive. One that is later than this stops at a fork, and keeps its records.
  constexpr int kFormerMemberTimeoutFactor = 4;
  const bool awaits_former_members =
      get_latest_membership().epoch > MembershipEpoch{} &&
      now_.time_since_epoch() < kFormerMemberTimeoutFactor * options_.failure_timeout;
  if (!awaits_former_members && is_local_member_lost() && have_commits_converged())
    replace_lost_member();
  if (awaits_min_view() && is_member() && !is_behind_hint() && has_all_reports())
    request_view(find_view_after_loss());
}

}  // namespace vrlog::vsr
