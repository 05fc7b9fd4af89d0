#include "node/assignment/primary_reconciler.h"

#include <fmt/ranges.h>

#include "base/checksum.h"
#include "base/log.h"
#include "control/blocker_version.h"
#include "control/options.h"
#include "node/assignment/lost_epochs.h"

namespace vrlog::node {
namespace {

using control::DigestState;

constexpr Duration kDigestRetryInterval = 1s;
// A member encodes at least this many bytes a second. A retry makes it start again.
constexpr std::uint64_t kMinDigestRate = 8 << 20;
// Replaces a longer digest_interval while the members run different builds.
constexpr Duration kMixedDigestInterval = 5s;
// The members have usually answered a digest after this time.
constexpr Duration kDigestAnswerDelay = 20ms;
constexpr Duration kMaxDigestWait = 3s;
// The control primary merges the reports of one heartbeat in one iteration of its event loop.
constexpr Duration kSizeReportIntervalPerReplica = 1ms;

// Returns whether condition has been true at every call for at least duration.
bool has_held_for(bool condition, std::optional<MonotonicTime>& since, Duration duration,
                  MonotonicTime now) {
  since = condition ? std::optional(since.value_or(now)) : std::nullopt;
  return since && now - *since >= duration;
}

// Returns one replica for each of nodes, or nothing if a node has neither a member nor a caught-up
// learner. A learner on a member's node is the successor of that member.
std::vector<format::Member> choose_members(const std::vector<NodeId>& nodes,
                                           const format::Membership& membership,
                                           const std::vector<vsr::ReplicaProgress>& progress) {
  std::vector<format::Member> members;
  for (const NodeId node : nodes) {
    const auto learner = std::ranges::find_if(progress, [&](const vsr::ReplicaProgress& peer) {
      return peer.identity.node == node && !peer.is_voting && peer.is_caught_up;
    });
    const format::Member* member =
        learner != progress.end() ? &learner->identity : membership.find_member(node);
    if (member == nullptr) return {};
    members.push_back(*member);
  }
  return members;
}

std::size_t count_members(const std::vector<vsr::ReplicaProgress>& progress,
                          bool vsr::ReplicaProgress::* flag) {
  return std::ranges::count_if(
      progress, [&](const vsr::ReplicaProgress& peer) { return peer.is_voting && peer.*flag; });
}

// Returns a control node that the roll has passed, if primary is about to be upgraded.
const control::NodeInfo* find_upgraded_successor(const control::ClusterMetadata& metadata,
                                                 NodeId primary) {
  const control::NodeInfo* info = metadata.find_node(primary);
  if (info == nullptr || !info->permit || info->permit->process_id != info->process_id)
    return nullptr;
  for (const NodeId node : metadata.find_assignment(kControlGroup)->target_nodes) {
    const control::NodeInfo* other = metadata.find_node(node);
    if (!other->permit && other->build_id == info->permit->target_build_id) return other;
  }
  return nullptr;
}

}  // namespace

void PrimaryReconciler::reconcile_group(const control::ClusterMetadata& metadata,
                                        const control::LeaderInfo* known_leader,
                                        MonotonicTime now) {
  idle_duration_ = Duration::max();
  node_count_ = metadata.nodes.size();
  const Progress progress = replica_.get_protocol().get_progress();
  const bool lacks_majority = count_members(progress, &vsr::ReplicaProgress::is_reachable) <
                              replica_.get_protocol().get_membership().get_majority_size();
  replica_.set_isolated(
      has_held_for(lacks_majority, isolated_since_, options_.replica.failure_timeout, now));

  const GroupId group = replica_.get_group();
  const control::Assignment* assignment = metadata.find_assignment(group);
  if (assignment == nullptr || assignment->target_nodes.empty()) return;
  reconcile_digests(metadata, progress, now);
  track_rejoin(progress, now);
  if (assignment->membership != replica_.get_protocol().get_membership()) limit_idle_duration();
  if (is_assigned_epoch_lost(*assignment)) {
    propose_members(replica_.get_protocol().get_membership().members);
  } else if (assignment->membership.epoch == replica_.get_protocol().get_membership().epoch) {
    // Older metadata could name the targets that the present epoch has already left.
    reconcile_members(*assignment, known_leader, progress);
  }
  rewrite_sole_state();
  reconcile_format(metadata.find_topic(group.topic)->format_version);
  hand_over_to_fallback(metadata, progress);
  // Every node registers again after a change of the control primary.
  const control::NodeSummary& summary = metadata.node_summary;
  if (group == kControlGroup && metadata.nodes.size() >= control::kMinLargeClusterSize &&
      (!summary.permit_holders.empty() || summary.settled_builds.size() > 1)) {
    return reconcile_primary(find_upgraded_successor(metadata, options_.node_id), progress, {},
                             now);
  }
  // With thousands of groups to report, that must not coincide with a step of a roll.
  constexpr std::size_t kMinLargeReplicaCount = 2000;
  if (group == kControlGroup && context_.replica_count >= kMinLargeReplicaCount &&
      !summary.permit_holders.empty()) {
    return reconcile_primary(nullptr, progress, {}, now);
  }
  const Duration step_duration = replica::get_step_duration(context_.replica_count);
  const Duration extra_delay =
      group == kControlGroup ? (20ms * std::ssize(metadata.nodes)) + step_duration : 0ms;
  reconcile_primary(metadata.find_node(assignment->target_nodes.front()), progress,
                    options_.primary_return_delay + extra_delay, now);
}

LeaderEpoch PrimaryReconciler::get_reported_epoch() const {
  return replica_.get_machine().find_client_epoch().value_or(replica_.get_leader_epoch());
}

// The group has resumed from a backup before its nodes had the assignment. The control group
// records its members once their epoch is the higher one.
bool PrimaryReconciler::is_assigned_epoch_lost(const control::Assignment& assignment) const {
  const format::Membership& membership = replica_.get_protocol().get_membership();
  return replica_.get_protocol().is_hinted_epoch_lost() ||
         (membership.epoch > MembershipEpoch{} && membership.epoch == assignment.membership.epoch &&
          membership != assignment.membership);
}

void PrimaryReconciler::reconcile_members(const control::Assignment& assignment,
                                          const control::LeaderInfo* known_leader,
                                          const Progress& progress) {
  const format::Membership& membership = replica_.get_protocol().get_membership();
  if (!assignment.is_moving()) removal_check_.reset();
  if (known_leader != nullptr && replica_.get_machine().find_client_epoch() &&
      has_skipped_epochs(get_reported_epoch(), known_leader->leader_epoch)) {
    // A restored copy of this partition has served, and clients ignore every lower epoch.
    return replica_.send_event([&](vsr::Replica& protocol, MonotonicTime now) {
      protocol.skip_views(View{static_cast<std::uint32_t>(known_leader->leader_epoch.value)}, now);
    });
  }
  const bool has_learner = progress.size() > membership.members.size();
  // A new epoch with the same member proves to the control group that the move did not commit.
  // Each one also raises the leader epoch, which a restore of all members leaves below the one that
  // nodes and clients know. Last, it replaces a lost kReconfigure entry, which other replicas need.
  const bool needs_new_epoch =
      replica_.get_protocol().get_applied_state().membership.epoch < membership.epoch ||
      assignment.has_abandoned_move ||
      (known_leader != nullptr && known_leader->leader_epoch > get_reported_epoch());
  if (!has_learner && !assignment.is_moving() && !needs_new_epoch) return;
  limit_idle_duration();
  if (!replica_.can_propose()) return;
  std::vector<format::Member> members =
      choose_members(assignment.target_nodes, membership, progress);
  if (members.empty() || !may_adopt_members(members, progress)) {
    members = choose_members(assignment.list_member_nodes(), membership, progress);
  }
  if (members.empty() ||
      (!needs_new_epoch && std::ranges::is_permutation(members, membership.members)))
    return;
  propose_members(members);
}

void PrimaryReconciler::propose_members(const std::vector<format::Member>& members) {
  if (!replica_.can_propose()) return;
  replica_.send_event([&](vsr::Replica& protocol, MonotonicTime now) {
    // It fails while too few of members are caught up, and the next call tries again.
    (void)protocol.propose_reconfiguration(members, now);
  });
}

bool PrimaryReconciler::may_adopt_members(const std::vector<format::Member>& members,
                                          const Progress& progress) {
  const auto keeps_node = [&](const format::Member& member) {
    return std::ranges::count(members, member.node, &format::Member::node) > 0;
  };
  if (std::ranges::all_of(replica_.get_protocol().get_membership().members, keeps_node))
    return true;
  if (!removal_check_) removal_check_.emplace(context_, replica_);
  return removal_check_->verify_members(members, progress);
}

// A new sole member replaces its checkpoint and durable record, which may have latent damage,
// while the former members still keep their copies.
void PrimaryReconciler::rewrite_sole_state() {
  const vsr::Replica& protocol = replica_.get_protocol();
  const std::optional<format::EpochView> view = protocol.get_leading_view();
  if (protocol.get_membership().members.size() == 1 && view && view->epoch > MembershipEpoch{} &&
      view->view == View{} && !std::exchange(has_rewritten_state_, true)) {
    replica_.get_checkpointer().rewrite_checkpoint();
  }
}

void PrimaryReconciler::reconcile_format(FormatVersion version) {
  const FormatVersion current_version = replica_.get_protocol().get_format_version();
  if (version != current_version) limit_idle_duration();
  // A group does not report what blocks every lower version.
  version = std::max(version, current_version - 1);
  // A primary that skips lost leader epochs does not lead yet, and a later format needs only one
  // entry for that.
  const bool is_skipping_epochs = !replica_.is_leading() &&
                                  replica_.get_machine().find_client_epoch() &&
                                  get_reported_epoch() < replica_.get_min_leader_epoch();
  if (version == current_version || !(is_skipping_epochs || replica_.can_propose()) ||
      !replica_.get_protocol().is_format_target_shared() ||
      !replica_.get_machine().find_revert_blocker(version).empty()) {
    return;
  }
  replica_.send_event([&](vsr::Replica& protocol, MonotonicTime now) {
    // It fails for a version that this build lacks, which the control group refuses to assign.
    (void)protocol.propose_format(version, now);
  });
}

void PrimaryReconciler::reconcile_digests(const control::ClusterMetadata& metadata,
                                          const Progress& progress, MonotonicTime now) {
  const vsr::Replica& protocol = replica_.get_protocol();
  const std::vector<format::Member>& members = protocol.get_membership().members;
  if (std::exchange(builds_version_, metadata.version) != metadata.version) {
    Checksum builds;
    std::set<std::string_view> build_ids;
    for (const format::Member& member : members) {
      const control::NodeInfo* node = metadata.find_node(member.node);
      if (node == nullptr) continue;
      builds = compute_checksum(to_bytes(node->build_id), builds);
      build_ids.insert(node->build_id);
    }
    has_mixed_builds_ = build_ids.size() > 1;
    if (const Checksum previous = std::exchange(member_builds_, builds); previous != builds) {
      digest_state_ = DigestState::kPending;
      digest_op_ = {};
      digest_time_ = now;
      reserved_digest_time_.reset();
      if (previous == Checksum{}) adopt_matching_digest(progress, now);
    }
  }

  const std::optional<vsr::DigestComparison> digests = protocol.compare_digests();
  if (digests && digests->op == digest_op_) {
    if (digests->mismatching_nodes.empty()) {
      if (digests->pending_nodes.empty()) digest_state_ = DigestState::kMatched;
    } else if (std::exchange(digest_state_, DigestState::kMismatched) != DigestState::kMismatched) {
      log_error("event=digest_mismatch group={} op={} nodes={}", replica_.get_group(), digest_op_,
                fmt::format("{}", fmt::join(digests->mismatching_nodes, ",")));
    }
  }

  propose_due_digest(progress, now);
  // Among thousands of replicas, the group's next tick can be seconds away.
  if (digest_state_ == DigestState::kPending && !reserved_digest_time_ &&
      now - digest_time_ < kMaxDigestWait &&
      (count_members(progress, &vsr::ReplicaProgress::is_reachable) == members.size() ||
       get_reported_digest_state(progress) == DigestState::kPendingInSync)) {
    wait_until(now + std::max(kDigestAnswerDelay, (now - digest_time_) / 4), now);
  }
}

// After a handover, the last comparison still holds, so no restart permit waits for another one. A
// process reports only digests that it has computed itself. A periodic digest follows.
void PrimaryReconciler::adopt_matching_digest(const Progress& progress, MonotonicTime now) {
  const std::optional<vsr::DigestComparison> digests = replica_.get_protocol().compare_digests();
  if (!digests || !digests->mismatching_nodes.empty() || !digests->pending_nodes.empty() ||
      !are_all_members_caught_up(progress))
    return;
  digest_op_ = digests->op;
  digest_time_ = now - options_.digest_interval;
}

bool PrimaryReconciler::are_all_members_caught_up(const Progress& progress) const {
  return count_members(progress, &vsr::ReplicaProgress::is_caught_up) ==
         replica_.get_protocol().get_membership().members.size();
}

void PrimaryReconciler::track_rejoin(const Progress& progress, MonotonicTime now) {
  const bool awaits_digests =
      digest_state_ == DigestState::kPending && are_all_members_caught_up(progress);
  rejoin_permit_.reset();
  for (const vsr::ReplicaProgress& peer : progress) {
    if (!rejoin_permit_ && peer.is_voting && (awaits_digests || !peer.is_caught_up))
      rejoin_permit_ = context_.rejoins.track_group(peer.identity.node, now);
  }
}

// A roll continues without a member for as long as the others are more than a majority.
bool PrimaryReconciler::can_compare_digests(const Progress& progress) const {
  return are_all_members_caught_up(progress) ||
         (has_mixed_builds_ && count_members(progress, &vsr::ReplicaProgress::is_caught_up) >
                                   replica_.get_protocol().get_membership().get_majority_size());
}

// Whether the members that are caught up have not been found to match with their present builds.
bool PrimaryReconciler::needs_digests(const Progress& progress) const {
  if (digest_state_ != DigestState::kPending) return digest_state_ == DigestState::kMismatched;
  const std::optional<vsr::DigestComparison> digests = replica_.get_protocol().compare_digests();
  return !digests || digests->op != digest_op_ || !digests->mismatching_nodes.empty() ||
         std::ranges::any_of(progress, [&](const vsr::ReplicaProgress& peer) {
           return peer.is_voting && peer.is_caught_up &&
                  std::ranges::count(digests->pending_nodes, peer.identity.node) > 0;
         });
}

DigestState PrimaryReconciler::get_reported_digest_state(const Progress& progress) const {
  const bool is_partial = !are_all_members_caught_up(progress) && can_compare_digests(progress);
  return digest_state_ == DigestState::kPending && is_partial && needs_digests(progress)
             ? DigestState::kPendingInSync
             : digest_state_;
}

// Returns whether now has reached time. If not, reconcile_group runs again by then.
bool PrimaryReconciler::wait_until(MonotonicTime time, MonotonicTime now) {
  if (time <= now) return true;
  if (scheduled_time_ <= now || time < scheduled_time_) {
    scheduled_time_ = time;
    context_.owner.schedule_reconciliation(replica_.get_group(), time);
  }
  return false;
}

void PrimaryReconciler::propose_due_digest(const Progress& progress, MonotonicTime now) {
  const vsr::Replica& protocol = replica_.get_protocol();
  const Duration interval = has_mixed_builds_
                                ? std::min(options_.digest_interval, kMixedDigestInterval)
                                : options_.digest_interval;
  const std::size_t size =
      replica::estimate_digest_size(replica_.get_machine(), protocol.get_format_version());
  const Duration retry_interval =
      kDigestRetryInterval + replica::compute_transfer_time(size, kMinDigestRate);
  const bool is_awaited = needs_digests(progress);
  Duration delay = Duration::max();
  if (is_awaited) {
    delay = digest_op_ == Op{} ? Duration::zero() : digest_time_ + retry_interval - now;
  } else if (protocol.get_applied_id().op > digest_op_) {
    delay = digest_time_ + interval - now;
  }
  if (delay > Duration::zero() || !can_compare_digests(progress) || !replica_.can_propose()) {
    if (can_compare_digests(progress)) limit_idle_duration(delay);
    // The times that pass while a member is absent must not all be used when it returns.
    if (reserved_digest_time_ && now - *reserved_digest_time_ > kDigestRetryInterval)
      reserved_digest_time_.reset();
    return;
  }
  if (!reserved_digest_time_) {
    reserved_digest_time_ =
        is_awaited ? context_.snapshots.reserve_awaited_digest_time(size, context_.replica_count)
                   : context_.snapshots.reserve_periodic_digest_time(size);
  }
  if (!wait_until(*reserved_digest_time_, now)) return;
  reserved_digest_time_.reset();
  digest_time_ = now;
  replica_.send_event([&](vsr::Replica& replica, MonotonicTime time) {
    digest_op_ = replica.propose_entry(format::EntryKind::kDigest, {}, 0, time).op;
  });
}

// The protocol hands over only to a member that is willing to lead. A node that is about to restart
// also settles for a slow one, which holds no permit and so does not hand the group back.
void PrimaryReconciler::hand_over_to_fallback(const control::ClusterMetadata& metadata,
                                              const Progress& progress) {
  const control::NodeInfo* local = metadata.find_node(options_.node_id);
  if (local == nullptr || !local->permit ||
      count_members(progress, &vsr::ReplicaProgress::is_willing_to_lead) > 0)
    return;
  for (const vsr::ReplicaProgress& peer : progress) {
    const control::NodeInfo* node = metadata.find_node(peer.identity.node);
    if (!peer.is_voting || !peer.is_caught_up || node == nullptr || node->permit) continue;
    replica_.send_event([&](vsr::Replica& protocol, MonotonicTime now) {
      protocol.start_handover(node->id, now, vsr::Candidacy::kFallback);
    });
  }
}

void PrimaryReconciler::reconcile_primary(const control::NodeInfo* preferred,
                                          const Progress& progress, Duration delay,
                                          MonotonicTime now) {
  if (preferred != nullptr && preferred->id != options_.node_id &&
      preferred->id != prepared_node_ &&
      std::ranges::any_of(progress, [&](const vsr::ReplicaProgress& peer) {
        return peer.identity.node == preferred->id && peer.is_reachable &&
               (peer.is_willing_to_lead || !peer.is_voting);
      })) {
    prepared_node_ = preferred->id;
    context_.owner.prepare_handover(prepared_node_);
  }
  const bool is_ready = preferred != nullptr && preferred->id != options_.node_id &&
                        preferred->can_lead() &&
                        std::ranges::any_of(progress, [&](const vsr::ReplicaProgress& peer) {
                          return peer.identity.node == preferred->id && peer.is_voting &&
                                 peer.is_caught_up && peer.is_willing_to_lead;
                        });
  if (!is_ready) {
    // The heartbeat with which a preferred member has become willing may have been lost.
    if (preferred != nullptr && preferred->id != options_.node_id && preferred->can_lead() &&
        !context_.owner.has_node_failed(preferred->id))
      limit_idle_duration();
    preferred_ready_since_.reset();
    reserved_handover_time_.reset();
    return;
  }
  if (!preferred_ready_since_) preferred_ready_since_ = now;
  if (!wait_until(*preferred_ready_since_ + delay, now)) return;
  limit_idle_duration();
  // The next primary would start the comparison again.
  if (digest_state_ == DigestState::kPending && are_all_members_caught_up(progress) &&
      now < *preferred_ready_since_ + kMaxDigestWait) {
    return;
  }
  if (!reserved_handover_time_) {
    // Both steps at once would saturate the shard. A common time keeps the groups in order.
    constexpr Duration kPollInterval = 200ms;
    if (context_.owner.is_peer_rejoining(preferred->id)) {
      wait_until(now + kPollInterval - (now.time_since_epoch() % kPollInterval), now);
      return;
    }
    reserved_handover_time_ =
        context_.handovers.reserve_time(now, preferred->id, context_.replica_count, node_count_);
  }
  if (!wait_until(*reserved_handover_time_, now)) return;
  if (replica_.is_leading()) replica_.get_machine().prepare_handover();
  replica_.send_event([&](vsr::Replica& protocol, MonotonicTime time) {
    protocol.start_handover(preferred->id, time);
  });
}

std::optional<control::GroupReport> PrimaryReconciler::take_report(MonotonicTime now) {
  const vsr::Replica& protocol = replica_.get_protocol();
  const Progress progress = protocol.get_progress();
  control::GroupReport report{.group = replica_.get_group(),
                              .leader_epoch = get_reported_epoch(),
                              .membership = protocol.get_membership(),
                              .stored_size = report_.stored_size,
                              .format_version = protocol.get_format_version(),
                              .digest_state = get_reported_digest_state(progress)};
  report.revert_blocker = replica_.get_machine().find_revert_blocker(
      control::get_blocker_version(report.format_version));
  report.first_lost_offset = replica_.find_first_lost_offset();
  for (const vsr::ReplicaProgress& peer : progress) {
    if (peer.is_voting && peer.is_caught_up) report.in_sync_nodes.push_back(peer.identity.node);
  }
  const vsr::RecordStore* records = replica_.get_machine().get_record_store();
  if (records != nullptr && now >= next_size_report_time_) {
    next_size_report_time_ =
        now + std::max<Duration>(1s, kSizeReportIntervalPerReplica *
                                         static_cast<std::int64_t>(context_.replica_count));
    report.stored_size = records->get_stored_size();
  } else if (records != nullptr && report.stored_size != records->get_stored_size()) {
    limit_idle_duration(next_size_report_time_ - now);
  }
  const auto is_lagging = [](const vsr::ReplicaProgress& peer) {
    return peer.is_reachable && !peer.is_caught_up;
  };
  if (std::ranges::any_of(progress, is_lagging)) limit_idle_duration();
  if (report == report_) return std::nullopt;
  report_ = report;
  return report;
}

}  // namespace vrlog::node
