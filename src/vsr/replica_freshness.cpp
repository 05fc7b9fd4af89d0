// What a replica may do until it has proof that its disk is not an old copy, and how it gets that
// proof from its peers.
#include "base/log.h"
#include "base/probe.h"
#include "vsr/log_selection.h"
#include "vsr/protocol_entry.h"
#include "vsr/replica.h"

namespace vrlog::vsr {

void Replica::set_awaited_epoch_nodes(std::vector<NodeId> nodes) {
  // A replica that missed the start of this epoch does not know this member, and only answers.
  for (const NodeId node : nodes) peers_.add_peer(node, now_);
  awaited_epoch_nodes_ = std::move(nodes);
}

bool Replica::has_reported_since_boot(NodeId node) const {
  const Peer* peer = peers_.find_peer(node);
  return peer != nullptr && peer->has_reported_view;
}

bool Replica::has_report_of_fresh_member(NodeId node) const {
  const Peer* peer = peers_.find_peer(node);
  return peer != nullptr && peer->is_connected_member() && peer->has_reported_view &&
         peer->is_fresh();
}

// Counts the other members that have told this replica their view since it booted.
std::size_t Replica::count_reported_members() const {
  return peers_.count_stopped_members(membership_) + peers_.count_peers([](const Peer& peer) {
    return peer.is_member() && peer.has_reported_view && !peer.is_stopped();
  });
}

bool Replica::has_all_reports() const {
  return count_reported_members() + (is_member() ? 1 : 0) == membership_.members.size();
}

// If true, no later view had started when this replica booted: the members that have reported
// intersect every majority that can have formed, even one that included this replica.
bool Replica::is_view_confirmed() const {
  return view_ >= recovery_.get_view_floor() &&
         (count_reported_members() >= membership_.get_majority_size() || has_all_reports() ||
          is_covered_by_partner());
}

// If true, every member rejects the votes of this replica's earlier boots, and none had reached
// the current view before it did so.
bool Replica::is_above_view_floor() const {
  return view_ > recovery_.get_view_floor() && has_all_reports() && !needs_epoch_confirmation();
}

bool Replica::may_join_view() const {
  if (is_restored()) return is_above_view_floor();
  // A deposed primary's StartView echoes the nonce too. Only other members know a forgotten
  // promise.
  return !needs_freshness_proof() || !is_member() || is_view_confirmed();
}

// A member had its view confirmed before it joined. A learner follows any primary, and needs that
// confirmation afterwards: it may have forgotten that it became a member.
void Replica::prove_freshness() {
  if (!(recovery_.is_unproven() || is_attested_) || !is_operating() ||
      has_pending_reconfiguration()) {
    return;
  }
  if (is_member()) is_attested_ = false;
  if (is_covered_by_partner()) hit_probe<"vsr.proven_by_partner">();
  if (!needs_freshness_proof() || is_member() || is_view_confirmed()) recovery_.mark_fresh();
}

// With five members, a later boot of this replica need not hear from the primary that holds its
// vote. Enough other members must have the view for that boot to learn of it.
bool Replica::is_vote_observed() const {
  const std::size_t observer_count = peers_.count_peers([this](const Peer& peer) {
    return peer.is_member() && peer.echoes_nonce() && peer.heartbeat.view >= view_ &&
           peer.node != get_view_primary().node;
  });
  return observer_count >= membership_.members.size() - get_strict_quorum_size(membership_);
}

VoteScope Replica::get_vote_scope() const {
  if (recovery_.is_recovering()) return VoteScope::kAllMembers;
  if (options_.cold_start_quorum == ColdStartQuorum::kMajority) {
    const bool has_waited = now_.time_since_epoch() >= options_.boot_wait;
    return is_fresh() || has_waited ? VoteScope::kMajority : VoteScope::kAllMembers;
  }
  if (is_covered_by_partner()) return VoteScope::kMajority;
  const bool sends_vote = log_view_ < view_ && !is_view_primary();
  return is_fresh() && (!sends_vote || is_vote_observed()) ? VoteScope::kMajority
                                                           : VoteScope::kStrictQuorum;
}

void Replica::accept_freshness_proof(MonotonicTime now) {
  advance_clock(now);
  recovery_.mark_fresh();
  advance_protocol();
}

void Replica::confirm_freshness(MonotonicTime now) {
  if (!recovery_.is_unproven() && !awaits_partner()) return;
  if (awaits_partner()) end_pairing();
  is_attested_ |= recovery_.is_unproven();
  accept_freshness_proof(now);
}

// If head ends the epoch, an old disk may have acted in the next one, with only the members of that
// epoch as witnesses. Their reports raise the view floor. Returns nothing once enough have
// reported.
std::vector<NodeId> Replica::list_awaited_next_members(const format::Entry* head) const {
  if (!(is_restored() || needs_freshness_proof()) || !is_member() || head == nullptr ||
      head->op <= commit_ || !ends_epoch(*head)) {
    return {};
  }
  const format::Membership next = get_next_membership(*head);
  if (!next.contains(identity_)) return {};
  std::vector<NodeId> nodes;
  for (const format::Member& member : next.members) {
    if (member != identity_ && !has_reported_since_boot(member.node)) nodes.push_back(member.node);
  }
  if (!is_restored() && next.members.size() - nodes.size() >= get_strict_quorum_size(next))
    return {};
  return nodes;
}

}  // namespace vrlog::vsr
