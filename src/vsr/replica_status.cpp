// What the replica reports to its host.
#include <fmt/ranges.h>

#include "vsr/replica.h"

namespace vrlog::vsr {
namespace {

// format::decode_legacy_problem matches these.
constexpr const char* kLearnerWaitReason = "it needs a primary to follow";
constexpr const char* kLostWritesPrefix = "its WAL has lost writes";
constexpr const char* kAttestationPrefix = "it cannot vote: ";

}  // namespace
namespace {

bool has_strict_scope(const Peer& peer) {
  return peer.is_connected_member() && peer.heartbeat.vote_scope == VoteScope::kStrictQuorum;
}

// In a group of five, a fresh member lowers its scope until a third member has seen its vote.
bool can_lack_observer(const Peer& peer, const format::Membership& membership) {
  return peer.was_fresh && membership.members.size() > membership.get_majority_size() + 1;
}

std::vector<NodeId> list_unobserved_voters(const PeerTable& peers,
                                           const format::Membership& membership) {
  std::vector<NodeId> nodes;
  for (const Peer& peer : peers) {
    if (has_strict_scope(peer) && can_lack_observer(peer, membership)) nodes.push_back(peer.node);
  }
  std::ranges::sort(nodes);
  return nodes;
}

}  // namespace

NodeId Replica::get_primary() const {
  return suspects_primary() ? NodeId{} : get_view_primary().node;
}

Role Replica::get_role() const {
  if (!is_member()) return Role::kLearner;
  if (current_.is_normal) return is_view_primary() ? Role::kPrimary : Role::kBackup;
  return recovery_.is_recovering() || get_fork() ? Role::kRecovering : Role::kViewChange;
}

ReplicaStatus Replica::get_status() const {
  ReplicaStatus status{.role = get_role(),
                       .view = view_,
                       .log_view = log_view_,
                       .head = log_.get_head().op,
                       .commit = commit_,
                       .applied = applied_,
                       .has_holes = has_holes()};
  status.wait_reason = describe_wait(status.problem);
  if (status.wait_reason.empty()) return status;
  status.unproven_nodes = list_unproven_nodes();
  status.awaits_freshness = std::ranges::count(status.unproven_nodes, identity_.node) > 0;
  if (needs_epoch_confirmation() && !awaited_epoch_nodes_.empty()) {
    status.awaited_nodes = awaited_epoch_nodes_;
    status.wait_reason += fmt::format("; it waits for nodes [{}], which may have become members",
                                      fmt::join(status.awaited_nodes, ", "));
    return status;
  }
  if (awaits_partner()) {
    status.awaited_nodes = {pairing_.partner};
    return status;
  }
  for (const Peer& peer : peers_) {
    if (peer.member_incarnation && !peer.is_connected_member()) {
      status.awaited_nodes.push_back(peer.node);
    }
  }
  if (!current_.awaited_next_members.empty()) status.awaited_nodes = current_.awaited_next_members;
  if (!status.awaited_nodes.empty()) {
    status.wait_reason += fmt::format("; the members on nodes [{}] are unreachable or replaced",
                                      fmt::join(status.awaited_nodes, ", "));
  }
  return status;
}

// Returns nothing unless the reachable members would form a quorum if all of them were fresh.
std::vector<NodeId> Replica::list_unproven_nodes() const {
  if (!is_member() || get_fork()) return {};
  if (awaits_partner()) return {identity_.node};
  const bool is_unproven = needs_freshness_proof() && !is_restored();
  if (is_unproven && (needs_epoch_confirmation() || !current_.awaited_next_members.empty())) {
    return {identity_.node};
  }
  // The extra member may be restored, or have the highest log and a hole in it.
  const bool is_overdue = !current_.is_normal && find_start_view() == nullptr &&
                          (failed_view_count_ > 1 || now_ > current_.deadline);
  if (leadership_.count_voters(VoteScope::kStrictQuorum, get_vote_scope()) <
          membership_.get_majority_size() ||
      (leadership_.reaches_voting_quorum(get_vote_scope()) && !is_overdue)) {
    return {};
  }
  std::vector<NodeId> nodes;
  if (is_unproven) nodes.push_back(identity_.node);
  for (const Peer& peer : peers_) {
    if (has_strict_scope(peer) && !can_lack_observer(peer, membership_)) {
      nodes.push_back(peer.node);
    }
  }
  std::ranges::sort(nodes);
  return nodes;
}

std::string Replica::describe_old_disk() const {
  const std::string disk =
      fmt::format("its disk {} an old copy that ends at offset={}", is_restored() ? "is" : "may be",
                  log_.get_end_offset(log_.get_head().op));
  if (is_loss_confirmed() && is_hint_outdated_)
    return disk + ": it needs the control group, which knows whether its members have changed";
  if (needs_epoch_confirmation() && !is_restored()) {
    return disk +
           ": it needs answers from the other nodes and seeds, or `vrlog node attest-disk` if it "
           "was not restored";
  }
  if (needs_epoch_confirmation()) {
    return disk +
           ", and it has no other member to ask: `vrlog node confirm-restore` accepts the loss of "
           "any later records, and reuses their offsets";
  }
  return disk + ": it needs a serving primary or every member" +
         (needs_loss_confirmation() ? "; if a majority was restored, `vrlog node confirm-restore` "
                                      "on each restored node accepts the loss of the later records"
                                    : "");
}

std::string Replica::describe_unrepairable_hole() const {
  return fmt::format(
      "{} from op={} and offset={} that no member has: it needs an undamaged majority; without "
      "one, {}",
      kLostWritesPrefix, readable_prefix_->head.op + 1, readable_prefix_->end_offset,
      needs_salvage() ? "`vrlog partition salvage` copies the records before and after them"
                      : "`vrlog node confirm-restore` accepts the loss, and reuses their offsets");
}

std::string Replica::describe_wait(ReplicaProblem& problem) const {
  if (get_fork()) {
    problem = ReplicaProblem::kForked;
    return "its committed log differs from a peer's, so it has stopped";
  }
  if (is_disk_stalled()) return "a disk write has not completed";
  if (awaits_partner()) {
    problem = ReplicaProblem::kAwaitsAttestation;
    return fmt::format(
        "{}while a member was absent, it promised to form no majority without node {}: it needs "
        "that node, or `vrlog node attest-disk {}`",
        kAttestationPrefix, pairing_.partner, identity_.node);
  }
  // The log of a failed primary is no longer needed: the replica then waits for the next view.
  if (has_holes() || (!suspects_primary() && list_unproven_nodes().empty())) {
    if (fetcher_.needs_state_transfer()) return "it needs a state transfer";
    if (needs_salvage() || (can_end_log_at_hole() && !is_loss_confirmed())) {
      problem = ReplicaProblem::kLostWrites;
      return describe_unrepairable_hole();
    }
    if (const std::optional<format::EntryId> missing = find_missing_entry()) {
      return fmt::format("it needs the entry at op={} from a peer", missing->op);
    }
  }
  if (has_working_view()) return "";
  if (!may_vote_after_damage() && is_member() && !is_restored()) {
    problem = ReplicaProblem::kLostWrites;
    return fmt::format(
        "{} that may have held records from offset={}: it needs a primary or "
        "an undamaged majority; without one, `vrlog node confirm-restore` accepts the loss of "
        "those "
        "records, and reuses their offsets",
        kLostWritesPrefix, log_.get_end_offset(log_.get_head().op));
  }
  if (needs_epoch_confirmation() || is_restored()) return describe_old_disk();
  if (recovery_.is_head_unknown())
    return "the end of its log is damaged: it needs a primary or every member";
  if (needs_loss_confirmation() && (!is_member() || is_hinted_epoch_lost())) {
    problem = ReplicaProblem::kNeedsPrimary;
    return fmt::format(
        "{}; if a majority was restored or lost, `vrlog node confirm-restore` on this node accepts "
        "the loss of the records that no member has",
        kLearnerWaitReason);
  }
  if (!is_member()) {
    problem = ReplicaProblem::kNeedsPrimary;
    return kLearnerWaitReason;
  }
  if (const std::vector<NodeId> nodes = list_unproven_nodes(); !nodes.empty()) {
    const bool is_unproven = std::ranges::count(nodes, identity_.node) > 0;
    if (is_unproven) problem = ReplicaProblem::kAwaitsAttestation;
    return fmt::format(
        "{}the disks of nodes [{}] may be old copies: it needs one more intact member, or `vrlog "
        "node attest-disk {}` if they were not restored",
        is_unproven ? kAttestationPrefix : "", fmt::join(nodes, ", "), fmt::join(nodes, " "));
  }
  if (const std::vector<NodeId> nodes = list_unobserved_voters(peers_, membership_);
      !nodes.empty()) {
    return fmt::format(
        "the members on nodes [{}] reach no other member than this one, so their votes do not "
        "count: it needs a link between two of them, or one more member",
        fmt::join(nodes, ", "));
  }
  if (is_primary()) return "a majority has not acknowledged its view";
  if (!reaches_majority()) return "it reaches no majority";
  if (get_vote_scope() == VoteScope::kAllMembers) {
    return "it needs a primary or every member until boot_wait has passed";
  }
  return fmt::format("view={} needs the votes of an intact majority or of every member", view_);
}

std::vector<ReplicaProgress> Replica::get_progress() const {
  if (!is_primary()) return {};
  std::vector<ReplicaProgress> progress{{.identity = identity_,
                                         .is_voting = true,
                                         .is_reachable = true,
                                         .is_caught_up = !is_disk_stalled(),
                                         .is_willing_to_lead = leadership_.is_leader_eligible(),
                                         .acknowledged = get_durable_op()}};
  for (const Peer& peer : peers_) {
    if (peer.member_incarnation && !peer.is_member()) {
      progress.push_back({.identity = {.node = peer.node, .incarnation = *peer.member_incarnation},
                          .is_voting = true});
    }
    if (!peer.has_heartbeat()) continue;
    progress.push_back({.identity = {.node = peer.node, .incarnation = peer.heartbeat.incarnation},
                        .is_voting = peer.is_member(),
                        .is_reachable = peer.is_connected(),
                        .is_caught_up = is_caught_up(peer),
                        .is_willing_to_lead = peer.heartbeat.candidacy == Candidacy::kEligible,
                        .acknowledged = peer.stream.acknowledged.value_or(Op{})});
  }
  return progress;
}

bool Replica::is_format_target_shared() const {
  const std::size_t peer_count = peers_.count_peers([this](const Peer& peer) {
    return peer.is_connected_member() && peer.heartbeat.target_format == format_policy_.target;
  });
  return 1 + peer_count >= membership_.get_majority_size();
}

void Replica::report_digest(StateDigest digest, MonotonicTime now) {
  advance_clock(now);
  digest_ = digest;
  announce_changes();
}

std::optional<DigestComparison> Replica::compare_digests() const {
  if (!digest_) return std::nullopt;
  DigestComparison comparison{.op = digest_->op};
  for (const Peer& peer : peers_) {
    if (!peer.member_incarnation) continue;
    const std::optional<StateDigest>& digest = peer.heartbeat.digest;
    if (!peer.is_member() || !digest || digest->op != digest_->op) {
      comparison.pending_nodes.push_back(peer.node);
    } else if (digest == digest_) {
      comparison.matching_nodes.push_back(peer.node);
    } else {
      comparison.mismatching_nodes.push_back(peer.node);
    }
  }
  return comparison;
}

}  // namespace vrlog::vsr
