#pragma once

#include <absl/functional/function_ref.h>

#include "vsr/peer_table.h"

namespace vrlog::vsr {

// Ranks the members as candidates, from what they announce. Safety depends on nothing here.
class LeadershipPolicy {
 public:
  // Both arguments must outlive the LeadershipPolicy.
  LeadershipPolicy(const format::Membership& membership, const PeerTable& peers)
      : membership_(membership), peers_(peers) {}

  bool is_leader_eligible() const { return is_leader_eligible_; }
  void set_leader_eligible(bool is_eligible) { is_leader_eligible_ = is_eligible; }

  // These count the local replica as a member, with own_scope.
  bool reaches_majority() const;
  std::size_t count_voters(VoteScope min_scope, VoteScope own_scope) const;
  bool reaches_voting_quorum(VoteScope own_scope) const;
  // Returns the candidacy of a local replica that is able to lead.
  Candidacy rate_candidacy(VoteScope own_scope, bool needs_repair) const;

  // Counts the connected members that announce Candidacy::kEligible.
  std::size_t count_eligible_peers() const;
  // Returns the first view after view that node, a member, leads.
  View find_next_view(View view, NodeId node) const;
  // Returns the first view after view that a best candidate leads, or view if there is none.
  View choose_next_view(View view, Candidacy own_candidacy) const;
  // Returns the first member after the primary of view that is ready and a better candidate, or
  // NodeId{}.
  NodeId choose_handover_target(View view, Candidacy own_candidacy,
                                absl::FunctionRef<bool(const Peer&)> is_ready) const;

 private:
  const format::Membership& membership_;
  const PeerTable& peers_;
  bool is_leader_eligible_ = true;
};

}  // namespace vrlog::vsr
