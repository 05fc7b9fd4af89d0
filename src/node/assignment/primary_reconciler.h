#pragma once

#include "control/metadata.h"
#include "control/reports.h"
#include "node/options.h"
#include "replica/host/hosted_replica.h"
#include "replica/lifecycle/removal_check.h"

namespace vrlog::node {

// Moves a group toward the state that the cluster metadata assigns to it: members, format version
// and preferred primary. It exists while the replica is the primary of one view.
class PrimaryReconciler {
 public:
  PrimaryReconciler(const NodeOptions& options, replica::ReplicaContext& context,
                    replica::HostedReplica& replica)
      : context_(context), options_(options), replica_(replica) {}

  // known_leader is the group's entry in the leader table, or null.
  void reconcile_group(const control::ClusterMetadata& metadata,
                       const control::LeaderInfo* known_leader, MonotonicTime now);

  // Returns the report for the control group, unless it equals the last one.
  std::optional<control::GroupReport> take_report(MonotonicTime now);
  // Whether reconcile_group needs every tick.
  bool has_running_timer() const { return isolated_since_ || removal_check_; }
  // See GroupFollower::get_idle_duration. It omits the calls that wait_until has scheduled.
  Duration get_idle_duration() const { return idle_duration_; }
  // The control group has forgotten the last report.
  void reset_report() { report_ = {}; }

 private:
  using Progress = std::vector<vsr::ReplicaProgress>;

  void limit_idle_duration(Duration duration = Duration::zero()) {
    idle_duration_ = std::min(idle_duration_, duration);
  }
  LeaderEpoch get_reported_epoch() const;
  bool is_assigned_epoch_lost(const control::Assignment& assignment) const;
  void reconcile_members(const control::Assignment& assignment,
                         const control::LeaderInfo* known_leader, const Progress& progress);
  void propose_members(const std::vector<format::Member>& members);
  bool may_adopt_members(const std::vector<format::Member>& members, const Progress& progress);
  void rewrite_sole_state();
  void reconcile_format(FormatVersion version);
  void reconcile_digests(const control::ClusterMetadata& metadata, const Progress& progress,
                         MonotonicTime now);
  void adopt_matching_digest(const Progress& progress, MonotonicTime now);
  bool are_all_members_caught_up(const Progress& progress) const;
  void track_rejoin(const Progress& progress, MonotonicTime now);
  bool can_compare_digests(const Progress& progress) const;
  bool needs_digests(const Progress& progress) const;
  control::DigestState get_reported_digest_state(const Progress& progress) const;
  bool wait_until(MonotonicTime time, MonotonicTime now);
  void propose_due_digest(const Progress& progress, MonotonicTime now);
  void hand_over_to_fallback(const control::ClusterMetadata& metadata, const Progress& progress);
  void reconcile_primary(const control::NodeInfo* preferred, const Progress& progress,
                         Duration delay, MonotonicTime now);

  replica::ReplicaContext& context_;
  const NodeOptions& options_;
  replica::HostedReplica& replica_;
  control::GroupReport report_;
  // Each step that has not reached its goal lowers it.
  Duration idle_duration_{};
  MonotonicTime next_size_report_time_ = MonotonicTime::min();
  std::optional<MonotonicTime> isolated_since_;
  std::optional<MonotonicTime> preferred_ready_since_;
  std::optional<MonotonicTime> reserved_handover_time_;
  // Of the cluster, at the last call of reconcile_group.
  std::size_t node_count_ = 0;
  // See RejoinTracker::track_group.
  Permit rejoin_permit_;
  // The earliest call of reconcile_group that was requested from the owner.
  MonotonicTime scheduled_time_ = MonotonicTime::min();
  // The last node that was passed to prepare_handover.
  NodeId prepared_node_;
  // Present from when a move could first drop a node's copy until the move ends.
  std::optional<replica::RemovalCheck> removal_check_;
  bool has_rewritten_state_ = false;

  control::MetadataVersion builds_version_;
  Checksum member_builds_;
  // The first report can precede the first call of reconcile_digests.
  bool has_mixed_builds_ = true;
  control::DigestState digest_state_ = control::DigestState::kPending;
  // The last kDigest entry that was proposed with the present member_builds_, and when.
  Op digest_op_;
  MonotonicTime digest_time_;
  // When the digest that is due may be proposed.
  std::optional<MonotonicTime> reserved_digest_time_;
};

}  // namespace vrlog::node
