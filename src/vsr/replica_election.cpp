// When to leave a view, and which view to go to. Safety depends on nothing in this file.
#include "base/log.h"
#include "base/probe.h"
#include "vsr/log_selection.h"
#include "vsr/replica.h"

namespace vrlog::vsr {
namespace {

bool is_eligible(const Peer& peer) {
  return peer.is_connected_member() && peer.heartbeat.candidacy == Candidacy::kEligible;
}

}  // namespace

bool Replica::reaches_majority() const {
  return 1 + peers_.count_peers(&Peer::is_connected_member) >= membership_.get_majority_size();
}

std::size_t Replica::count_voters(VoteScope min_scope) const {
  return (get_vote_scope() >= min_scope ? 1 : 0) + peers_.count_peers([=](const Peer& peer) {
    return peer.is_connected_member() && peer.heartbeat.vote_scope >= min_scope;
  });
}

// Any member's choice of a candidate can prevail, so each candidate must be able to start a view.
bool Replica::reaches_voting_quorum() const {
  const std::size_t voter_count = count_voters(VoteScope::kAllMembers) + count_stopped_members();
  const bool has_strict_quorum = voter_count >= get_strict_quorum_size(membership_);
  return voter_count == membership_.members.size() ||
         count_voters(has_strict_quorum ? VoteScope::kStrictQuorum : VoteScope::kMajority) >=
             membership_.get_majority_size();
}

bool Replica::is_disk_stalled() const {
  const MonotonicTime time = now_ - options_.failure_timeout;
  // A write that only records a checkpoint delays nobody.
  const bool awaits_state = !is_operating() || next_view_ > view_.view ||
                            offset_limit_ > get_durable_state().offset_limit;
  return writes_.is_entry_stalled_since(time) ||
         (awaits_state && writes_.is_state_stalled_since(time));
}

bool Replica::can_acknowledge() const {
  return !is_disk_stalled() && (current_.is_normal || may_join_view());
}

Candidacy Replica::get_candidacy() const {
  if (!is_member() || get_fork() || is_disk_stalled() || !reaches_voting_quorum()) {
    return Candidacy::kIneligible;
  }
  // No view of this epoch is above the view floor, so each one that it started would fail at once.
  if (!is_fresh() && recovery_.get_view_floor().epoch > view_.epoch) return Candidacy::kIneligible;
  const std::size_t backup_count = peers_.count_peers([](const Peer& peer) {
    return peer.is_connected_member() && peer.heartbeat.can_acknowledge;
  });
  const bool is_fallback = !is_willing_to_lead_ || recovery_.is_recovering() || has_holes() ||
                           fetcher_.needs_state_transfer() ||
                           1 + backup_count < membership_.get_majority_size();
  return is_fallback ? Candidacy::kFallback : Candidacy::kEligible;
}

const Peer* Replica::find_primary_peer() const { return peers_.find_peer(get_view_primary().node); }

bool Replica::suspects_primary() const {
  if (get_fork()) return true;
  if (is_primary()) return now_ > current_.deadline && !reaches_majority();
  if (now_ > current_.deadline + get_replica_timeout()) return true;
  if (is_view_primary()) {
    // A state transfer or a stalled write takes longer than another view change.
    return !may_lead_view() || !reaches_majority() ||
           (now_ > current_.deadline && !reaches_voting_quorum()) ||
           ((fetcher_.needs_state_transfer() || is_disk_stalled()) &&
            peers_.count_peers(is_eligible) > 0);
  }
  const Peer* primary = find_primary_peer();
  if (primary == nullptr || primary->has_failed) return true;
  if (!primary->has_heartbeat()) return false;
  // A candidate with a stalled disk cannot enter the view, so it cannot ask to leave it.
  const bool is_stalled = !primary->heartbeat.can_acknowledge && primary->heartbeat.view < view_;
  if (now_ > current_.deadline && (is_stalled || !primary->is_connected())) return true;
  return primary->is_fresh() &&
         (!primary->is_member() ||
          (primary->heartbeat.view == view_ && primary->heartbeat.requests_view_change));
}

bool Replica::requests_view_change() const {
  if (!is_member() || !is_view_durable()) return false;
  const bool needs_later_view =
      is_restored() && view_ <= recovery_.get_view_floor() && has_all_reports();
  return needs_later_view || suspects_primary();
}

View Replica::find_next_view(NodeId node) const {
  View view = view_.view + 1;
  while (membership_.get_primary(view).node != node) ++view;
  return view;
}

void Replica::count_view_change_requests() {
  if (next_view_ > view_.view) return;
  const std::size_t peer_count = peers_.count_peers([this](const Peer& peer) {
    return peer.heartbeat.requests_view_change && peer.heartbeat.view == view_ &&
           peer.is_member() && peer.is_heard();
  });
  const std::size_t majority_size = membership_.get_majority_size();
  if (peer_count + 1 < majority_size || !is_member()) return;
  if (peer_count < majority_size && !requests_view_change()) return;
  // Members that choose differently converge on the highest choice.
  Candidacy best_candidacy = Candidacy::kIneligible;
  View best_view = view_.view;
  for (std::uint32_t distance = 1; distance <= membership_.members.size(); ++distance) {
    const Peer* peer = peers_.find_peer(membership_.get_primary(view_.view + distance).node);
    if (peer != nullptr && !peer->is_connected_member()) continue;
    const Candidacy candidacy = peer != nullptr ? peer->heartbeat.candidacy : get_candidacy();
    if (candidacy <= best_candidacy) continue;
    best_candidacy = candidacy;
    best_view = view_.view + distance;
  }
  if (best_view > view_.view + 1) hit_probe<"vsr.view_skipped">();
  request_view(best_view);
}

bool Replica::is_handover_target(const Peer& peer) const {
  // Replicas that share a disk leave a stall at almost the same time.
  const bool was_stalled = peer.stall_time > now_ - (options_.failure_timeout / 2);
  return peer.is_member() && is_caught_up(peer) && !was_stalled;
}

void Replica::hand_over_to(NodeId target) {
  log_info("event=handover_started group={} view={} target={}", group_, view_, target);
  ++statistics_.handover_count;
  request_view(find_next_view(target));
}

bool Replica::start_handover(NodeId target, MonotonicTime now) {
  advance_clock(now);
  const Peer* peer = peers_.find_peer(target);
  if (!get_leading_view() || next_view_ > view_.view || peer == nullptr || !is_eligible(*peer) ||
      !is_handover_target(*peer)) {
    return false;
  }
  hand_over_to(target);
  advance_protocol();
  return true;
}

void Replica::set_willing_to_lead(bool is_willing, MonotonicTime now) {
  if (is_willing == is_willing_to_lead_) return;
  advance_clock(now);
  is_willing_to_lead_ = is_willing;
  advance_protocol();
}

void Replica::set_disk_full(bool is_full, MonotonicTime now) {
  if (is_full == is_disk_full_) return;
  advance_clock(now);
  is_disk_full_ = is_full;
  advance_protocol();
}

bool Replica::is_saving_space() const {
  return is_disk_full_ && is_backup() &&
         peers_.count_peers(is_eligible) >= membership_.get_majority_size();
}

bool Replica::depends_on_full_peer() const {
  const auto is_full = [](const Peer& peer) {
    return peer.heartbeat.is_disk_full && peer.is_connected_member();
  };
  return std::ranges::any_of(peers_, is_full) &&
         1 + peers_.count_peers(is_eligible) < membership_.get_majority_size();
}

void Replica::review_leadership() {
  const Candidacy candidacy = get_candidacy();
  if (next_view_ > view_.view || candidacy == Candidacy::kEligible) return;
  if (!reaches_majority()) {
    // A primary that has not served yet keeps its view: the other founders may be about to start.
    if (get_leading_view()) leave_normal_status("no majority is reachable");
    return;
  }
  for (std::uint32_t distance = 1; distance < membership_.members.size(); ++distance) {
    const NodeId node = membership_.get_primary(view_.view + distance).node;
    const Peer* peer = peers_.find_peer(node);
    if (peer == nullptr || peer->heartbeat.candidacy <= candidacy || !is_handover_target(*peer)) {
      continue;
    }
    if (is_disk_stalled()) hit_probe<"vsr.stalled_primary_handover">();
    hand_over_to(node);
    return;
  }
}

}  // namespace vrlog::vsr
