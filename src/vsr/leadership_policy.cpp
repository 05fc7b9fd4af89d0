#include "vsr/leadership_policy.h"

#include "base/probe.h"
#include "vsr/log_selection.h"

namespace vrlog::vsr {

bool LeadershipPolicy::reaches_majority() const {
  return 1 + peers_.count_peers(&Peer::is_connected_member) >= membership_.get_majority_size();
}

std::size_t LeadershipPolicy::count_voters(VoteScope min_scope, VoteScope own_scope) const {
  return (own_scope >= min_scope ? 1 : 0) + peers_.count_peers([=](const Peer& peer) {
    return peer.is_connected_member() && peer.heartbeat.vote_scope >= min_scope;
  });
}

bool LeadershipPolicy::reaches_voting_quorum(VoteScope own_scope) const {
  const std::size_t voter_count =
      count_voters(VoteScope::kAllMembers, own_scope) + peers_.count_stopped_members(membership_);
  const VoteScope min_scope = voter_count >= get_strict_quorum_size(membership_)
                                  ? VoteScope::kStrictQuorum
                                  : VoteScope::kMajority;
  return voter_count == membership_.members.size() ||
         count_voters(min_scope, own_scope) >= membership_.get_majority_size();
}

Candidacy LeadershipPolicy::rate_candidacy(VoteScope own_scope, bool needs_repair) const {
  // Any member's choice of a candidate can prevail, so each candidate must be able to start a view.
  if (!reaches_voting_quorum(own_scope)) return Candidacy::kIneligible;
  const std::size_t backup_count = peers_.count_peers([](const Peer& peer) {
    return peer.is_connected_member() && peer.heartbeat.can_acknowledge;
  });
  const bool is_fallback =
      !is_leader_eligible_ || needs_repair || 1 + backup_count < membership_.get_majority_size();
  return is_fallback ? Candidacy::kFallback : Candidacy::kEligible;
}

std::size_t LeadershipPolicy::count_eligible_peers() const {
  return peers_.count_peers([](const Peer& peer) {
    return peer.is_connected_member() && peer.heartbeat.candidacy == Candidacy::kEligible;
  });
}

View LeadershipPolicy::find_next_view(View view, NodeId node) const {
  View next_view = view + 1;
  while (membership_.get_primary(next_view).node != node) ++next_view;
  return next_view;
}

View LeadershipPolicy::choose_next_view(View view, Candidacy own_candidacy) const {
  Candidacy best_candidacy = Candidacy::kIneligible;
  View best_view = view;
  for (std::uint32_t distance = 1; distance <= membership_.members.size(); ++distance) {
    const Peer* peer = peers_.find_peer(membership_.get_primary(view + distance).node);
    if (peer != nullptr && !peer->is_connected_member()) continue;
    const Candidacy candidacy = peer != nullptr ? peer->heartbeat.candidacy : own_candidacy;
    if (candidacy <= best_candidacy) continue;
    best_candidacy = candidacy;
    best_view = view + distance;
  }
  if (best_view > view + 1) hit_probe<"vsr.view_skipped">();
  return best_view;
}

NodeId LeadershipPolicy::choose_handover_target(
    View view, Candidacy own_candidacy, absl::FunctionRef<bool(const Peer&)> is_ready) const {
  for (std::uint32_t distance = 1; distance < membership_.members.size(); ++distance) {
    const Peer* peer = peers_.find_peer(membership_.get_primary(view + distance).node);
    if (peer != nullptr && peer->heartbeat.candidacy > own_candidacy && is_ready(*peer)) {
      return peer->node;
    }
  }
  return {};
}

}  // namespace vrlog::vsr
