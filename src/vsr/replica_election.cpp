// When to leave a view, and which view to go to. Safety depends on nothing in this file.
#include "base/log.h"
#include "base/probe.h"
#include "vsr/replica.h"

namespace vrlog::vsr {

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
  if (!is_member() || is_disk_stalled()) return Candidacy::kIneligible;
  // No view of this epoch is above the view floor, so each one that it started would fail at once.
  if (!is_fresh() && recovery_.get_view_floor().epoch > view_.epoch) return Candidacy::kIneligible;
  const bool needs_repair = recovery_.is_recovering() || has_holes() ||
                            fetcher_.needs_state_transfer() || effects_.is_transferring_state();
  return leadership_.rate_candidacy(get_vote_scope(), needs_repair);
}

const Peer* Replica::find_primary_peer() const { return peers_.find_peer(get_view_primary().node); }

bool Replica::suspects_primary() const {
  if (get_fork()) return true;
  if (is_primary()) return now_ > current_.deadline && !reaches_majority();
  if (now_ > current_.deadline + get_replica_timeout()) return true;
  if (is_view_primary()) {
    // A restored member cannot vote at its view floor, and its request alone is no majority.
    const auto needs_later_view = [this](const Peer& peer) {
      return peer.is_connected_member() && peer.heartbeat.vote_scope == VoteScope::kAllMembers &&
             peer.heartbeat.view == view_ && peer.heartbeat.requests_view_change;
    };
    if (now_ > current_.deadline && !current_.target && peers_.count_peers(needs_later_view) > 0)
      return true;
    // A state transfer or a stalled write takes longer than another view change.
    return !may_lead_view() || !reaches_majority() ||
           (now_ > current_.deadline && !leadership_.reaches_voting_quorum(get_vote_scope())) ||
           ((fetcher_.needs_state_transfer() || is_disk_stalled()) &&
            leadership_.count_eligible_peers() > 0);
  }
  const Peer* primary = find_primary_peer();
  if (primary == nullptr || primary->has_failed || current_.is_primary_congested) return true;
  if (!primary->has_heartbeat()) return false;
  // A candidate with a stalled disk cannot enter the view, so it cannot ask to leave it.
  const bool is_stalled = !primary->heartbeat.can_acknowledge && primary->heartbeat.view < view_;
  if (now_ > current_.deadline && (is_stalled || !primary->is_connected())) return true;
  return primary->echoes_nonce() &&
         (!primary->is_member() ||
          (primary->heartbeat.view == view_ && primary->heartbeat.requests_view_change));
}

void Replica::handle_congested_nodes(const std::set<NodeId>& nodes, MonotonicTime now) {
  const bool is_congested = is_backup() && nodes.contains(get_view_primary().node);
  if (is_congested == current_.is_primary_congested) return;
  advance_clock(now);
  current_.is_primary_congested = is_congested;
  advance_protocol();
}

bool Replica::requests_view_change() const {
  if (!is_member() || !is_view_durable()) return false;
  const bool needs_later_view =
      is_restored() && view_ <= recovery_.get_view_floor() && has_all_reports();
  return needs_later_view || suspects_primary();
}

void Replica::count_view_change_requests() {
  if (next_view_ > view_.view) return;
  std::size_t peer_count = peers_.count_peers([this](const Peer& peer) {
    return peer.heartbeat.requests_view_change && peer.heartbeat.view == view_ &&
           peer.is_member() && peer.is_heard();
  });
  // A stopped member requests nothing, but the group may need the one that does.
  if (peer_count > 0) peer_count += peers_.count_stopped_members(membership_);
  const std::size_t majority_size = membership_.get_majority_size();
  if (peer_count + 1 < majority_size || !is_member()) return;
  if (peer_count < majority_size && !requests_view_change()) return;
  // Members that choose differently converge on the highest choice.
  request_view(leadership_.choose_next_view(view_.view, get_candidacy()));
}

bool Replica::is_handover_target(const Peer& peer) const {
  // Replicas that share a disk leave a stall at almost the same time.
  const bool was_stalled = peer.stall_time > now_ - (options_.failure_timeout / 2);
  return peer.is_member() && is_caught_up(peer) && !was_stalled;
}

void Replica::hand_over_to(NodeId target) {
  log_info("event=handover_started group={} view={} target={}", group_, view_, target);
  ++statistics_.handover_count;
  request_view(leadership_.find_next_view(view_.view, target));
}

bool Replica::start_handover(NodeId target, MonotonicTime now, Candidacy min_candidacy) {
  advance_clock(now);
  const Peer* peer = peers_.find_peer(target);
  if (!get_leading_view() || next_view_ > view_.view || peer == nullptr ||
      peer->heartbeat.candidacy < min_candidacy || !is_handover_target(*peer)) {
    return false;
  }
  hand_over_to(target);
  advance_protocol();
  return true;
}

void Replica::set_willing_to_lead(bool is_willing, MonotonicTime now) {
  if (is_willing == leadership_.is_leader_eligible()) return;
  advance_clock(now);
  leadership_.set_leader_eligible(is_willing);
  advance_protocol();
}

void Replica::set_disk_full(bool is_full, MonotonicTime now) {
  if (is_full == is_disk_full_) return;
  advance_clock(now);
  is_disk_full_ = is_full;
  full_disk_commit_ = commit_;
  advance_protocol();
}

// Counts the other members that can acknowledge new records. One that is unwilling to lead looks
// like one that needs a state transfer, so it must show that it holds the log up to min_op.
std::size_t Replica::count_storing_peers(Op min_op) const {
  return peers_.count_peers([&](const Peer& peer) {
    const Heartbeat& heartbeat = peer.heartbeat;
    if (!peer.is_connected_member()) return false;
    if (heartbeat.candidacy == Candidacy::kEligible) return true;
    return heartbeat.can_acknowledge && !heartbeat.is_disk_full &&
           (heartbeat.commit.op >= min_op || (is_primary() && peer.stream.acknowledged >= min_op));
  });
}

bool Replica::is_saving_space() const {
  return is_disk_full_ && is_backup() &&
         count_storing_peers(full_disk_commit_) >= membership_.get_majority_size();
}

std::size_t Replica::count_full_peers() const {
  return peers_.count_peers(
      [](const Peer& peer) { return peer.heartbeat.is_disk_full && peer.is_connected_member(); });
}

bool Replica::depends_on_full_peer() const {
  return has_full_peer() &&
         1 + count_storing_peers(log_.get_base_op()) < membership_.get_majority_size();
}

// A peer's candidacy can be older than the failure that has ended the quorum. Without the quorum,
// that peer could not start a view, whereas the present one may still commit.
bool Replica::has_just_lost_voting_quorum() {
  std::optional<MonotonicTime>& loss_time = current_.quorum_loss_time;
  if (leadership_.reaches_voting_quorum(get_vote_scope())) {
    loss_time.reset();
    return false;
  }
  if (!loss_time) loss_time = now_;
  return now_ - *loss_time < options_.failure_timeout;
}

void Replica::step_down_unless_eligible() {
  const bool may_misjudge_peers = has_just_lost_voting_quorum();
  const Candidacy candidacy = get_candidacy();
  if (next_view_ > view_.view || candidacy == Candidacy::kEligible) return;
  if (!reaches_majority()) {
    // A primary that has not served yet keeps its view: the other founders may be about to start.
    if (get_leading_view()) leave_normal_status("no majority is reachable");
    return;
  }
  if (may_misjudge_peers) return;
  NodeId target = leadership_.choose_handover_target(
      view_.view, candidacy, [this](const Peer& peer) { return is_handover_target(peer); });
  // A full primary refuses all appends, so any fallback with space is better if a majority can
  // store them. Only a full primary hands over to an equal candidate, so the view does not return.
  if (target == NodeId{} && is_disk_full_ &&
      count_storing_peers(full_disk_commit_) >= membership_.get_majority_size()) {
    target = leadership_.choose_handover_target(
        view_.view, Candidacy::kIneligible, [this](const Peer& peer) {
          return !peer.heartbeat.is_disk_full && is_handover_target(peer);
        });
  }
  if (target == NodeId{}) return;
  if (is_disk_stalled()) hit_probe<"vsr.stalled_primary_handover">();
  hand_over_to(target);
}

}  // namespace vrlog::vsr
