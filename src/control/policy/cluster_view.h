#pragma once

#include <absl/container/flat_hash_map.h>

#include <any>
#include <deque>
#include <functional>

#include "base/rate_meter.h"
#include "control/leader_table.h"
#include "control/metadata.h"
#include "control/options.h"
#include "control/policy/group_classes.h"
#include "control/policy/imbalance.h"
#include "control/policy/permit_window.h"
#include "control/policy/restart_waves.h"
#include "control/policy/roll/progress.h"
#include "control/policy/topic_timers.h"
#include "control/reports.h"
#include "format/features.h"

namespace vrlog::control {

// kUnknown: the observer has not had the time to hear from the node.
enum class Liveness : std::uint8_t { kUnknown, kUp, kDown };

struct NodeObservation {
  // Changes whenever the reports are discarded.
  std::uint64_t id = 0;
  Liveness liveness = Liveness::kUnknown;
  MonotonicTime liveness_change_time;
  bool was_ever_up = false;
  // The node is down, but may only be overloaded. Until then it pauses no roll.
  MonotonicTime grace_end_time = MonotonicTime::min();
  NodeReport report;
  // The node refuses clients and fences peers as the deleted topics of this version require.
  MetadataVersion confirmed_version;
  std::map<GroupId, std::string> replica_problems;
  // See ReportSet.
  std::map<GroupId, ReplicaProblem> problem_codes;
  // The groups that the node serves as primary now.
  absl::btree_set<GroupId> led_groups;
};

// The report of the highest leader epoch. Its sender may have stopped leading.
struct GroupObservation : GroupReport {
  NodeId leader;
  // Of the increases of stored_size.
  RateMeter append_meter;
};

struct PermitRequest {
  MonotonicTime last_poll_time;
  std::string waiting_reason;
  std::string build_id;
  std::string build_version;
  // The registered process at the last poll.
  net::ProcessId process_id;
  // `upgrade pause` stops such a request even if it is a rollback.
  bool precedes_pause = false;
  // The node has a permit, and no reply has told it so.
  bool is_reserved = false;
  // No reservation is tried while this node has a permit.
  NodeId conflicting_holder;
};

// Replicas that no node has the space for.
struct SpaceShortfall {
  std::size_t replica_count = 0;
  std::uint64_t size = 0;
  // The most urgent of their groups.
  GroupId first_group;
};

struct Move {
  GroupId group;
  std::vector<NodeId> old_targets;
  std::vector<NodeId> new_targets;
  // The next value of Assignment::is_pinned. Absent keeps the present one.
  std::optional<bool> is_pinned;
  // Sets Assignment::has_abandoned_move even if no learner is dropped.
  bool needs_new_epoch = false;
};

// Everything that control decisions depend on: the metadata, with the changes that are not
// committed yet, and what the nodes have reported. The functions in policy/ and admin/ work on a
// ClusterView alone, with no I/O.
class ClusterView {
 public:
  ClusterView(ClusterMetadata metadata, const ControlOptions& initial_options)
      : options(initial_options), metadata_(std::move(metadata)) {}

  const ClusterMetadata& get_metadata() const { return metadata_; }
  // Applies delta as one or more versions. This invalidates pointers to the records it holds.
  void change_metadata(MetadataDelta delta);
  void change_node(NodeId node, Function<void(NodeInfo&)> change);
  void change_targets(const std::vector<Move>& moves);
  // Returns whether a change may set the fields that version added.
  bool can_use_format(FormatVersion version) const {
    return version <= std::min(metadata_.get_format_version(), entry_format_version);
  }
  bool can_use_feature(Feature feature) const { return can_use_format(get_first_version(feature)); }
  bool is_large() const { return metadata_.nodes.size() >= kMinLargeClusterSize; }
  bool has_changes() const { return !changes_.empty(); }
  // Returns the oldest changes: at least one delta, and then up to max_size encoded bytes.
  std::vector<MetadataDelta> take_changes(std::size_t max_size);

  // Discards the node's earlier reports, except those of groups, which become stale.
  void set_liveness(NodeId node, Liveness liveness, Duration grace_period = {});
  void merge_reports(NodeId node, const ReportSet& reports);
  void confirm_version(NodeId node, MetadataVersion version) {
    nodes_[node].confirmed_version = std::max(nodes_[node].confirmed_version, version);
  }
  // Makes every node's liveness unknown.
  void clear_observations();

  const NodeObservation& get_observation(NodeId node) const;
  bool is_up(NodeId node) const { return get_observation(node).liveness == Liveness::kUp; }
  bool is_down(NodeId node) const { return down_nodes_.contains(node); }
  bool has_control_quorum() const { return control_primary != NodeId{}; }
  const std::set<NodeId>& get_down_nodes() const { return down_nodes_; }
  const std::set<GroupId>& get_mismatched_groups() const { return mismatched_groups_; }
  // Returns ReplicaProblem::kOther if node reports no problem of group.
  ReplicaProblem get_problem_code(NodeId node, GroupId group) const;
  // Includes every node that reports a replica that has stopped at a fork.
  const std::set<NodeId>& get_forked_nodes() const { return forked_nodes_; }
  const GroupObservation* find_last_report(GroupId group) const;
  // Returns null unless the group has a primary now.
  const GroupObservation* find_serving_report(GroupId group) const;
  // For a group without a primary. Returns when it lost that or was created, if this view saw it.
  std::optional<MonotonicTime> find_primary_loss_time(GroupId group) const;
  std::uint64_t get_stored_size(GroupId group) const;

  // Returns a copy that has neither uncommitted changes nor reports of groups. It takes no time for
  // each group, and leaves this view as it was.
  ClusterView copy_without_groups();
  // Adds the report that source has of group to such a copy.
  void copy_group_report(const ClusterView& source, GroupId group);
  void reserve_group_reports(std::size_t group_count) { groups_.reserve(group_count); }
  std::size_t count_groups() const;

  // Returns the nodes that are not decommissioned.
  std::vector<std::shared_ptr<const NodeInfo>> list_nodes() const;
  // Returns the groups that have node as a member or target, until the next change of assignments.
  const std::vector<GroupId>& list_groups(NodeId node) const;
  // The groups of a class agree in all that health, permits and format changes depend on: the sets
  // of members, targets and in-sync nodes, the primary, the replica problems' codes, the digest and
  // format states, and whether they are internal, sealed or purged. They differ in size.
  std::vector<GroupClass> list_group_classes() const;
  // Returns the classes of list_groups(node), in time that does not grow with their sizes.
  std::vector<GroupClass> list_group_classes(NodeId node) const;
  // Returns the first group of each of those.
  std::vector<GroupId> list_distinct_groups(NodeId node) const;
  // Returns the other members of those groups.
  std::set<NodeId> list_peers(NodeId node) const;
  // Does up to max_count groups' share of the work of those calls. Returns whether more remains.
  bool classify_pending_groups(std::size_t max_count) const;
  // Returns "<topic name>/<partition>".
  std::string format_group(GroupId group) const;

  ControlOptions options;
  MonotonicTime now;
  // The active version of the control group, which follows that of its topic.
  FormatVersion entry_format_version = format::kSupportedVersions.max;
  // NodeId{} in the view that a node builds while it reaches no control primary.
  NodeId control_primary;
  std::map<NodeId, PermitRequest> permit_requests;
  // The next five apply only to a large cluster.
  PermitWindow permit_window;
  // Null outside a roll, and until they are planned.
  std::shared_ptr<const RestartWaves> restart_waves;
  // The waiting requests were last examined at this version and time.
  MetadataVersion reservation_version;
  MonotonicTime reservation_time;
  // Sessions are overdue or have just timed out, so no upgrade gets a permit before this time.
  MonotonicTime overload_end_time = MonotonicTime::min();
  // Set while nodes are being upgraded. Only a later failure pauses the roll.
  std::optional<MonotonicTime> roll_start_time;
  RollProgress roll_progress;
  // The builds that nodes have left by a rollback during the present pause.
  std::set<std::string> rolled_back_builds;
  // The nodes whose registered process was last heard during a digest mismatch.
  std::set<NodeId> nodes_heard_during_mismatch;
  // FormatState::previous_level, until the control group has a format that can hold it.
  std::optional<FormatVersion> unrecorded_previous_level;
  // The default target of the latest revert of the cluster. Its first step changes that default.
  std::optional<FormatVersion> default_revert_version;
  // The refusal that has cancelled the latest revert, until the next revert or finalize starts.
  std::optional<Error> revert_cancellation;
  TopicTimers topic_timers;
  // When all nodes of each rack were last seen to be down.
  std::map<std::string, MonotonicTime> rack_outage_times;
  // Also has the leaders that this node knew before it became the primary. May be null.
  const LeaderTable* leaders = nullptr;
  // The moves of the running rebalance that have not started. A new primary plans them again.
  // It also has those that the last step started. Null until they are planned.
  std::shared_ptr<const std::vector<Move>> pending_moves;
  // If true, `rebalance.start` leaves the plan to the next step, which runs off the event loop.
  bool defers_planning = false;
  // See get_deferred_plan.
  std::function<std::any(const ClusterView&)> requested_plan;
  std::any finished_plan;
  bool must_plan_inline = false;
  // Counts the calls of `rebalance.start`. Each outdates the step that is being planned.
  std::uint64_t rebalance_command_count = 0;
  BalanceObservation balance;
  // As of the last repair plan.
  SpaceShortfall repair_shortfall;

 private:
  void append_delta(MetadataDelta delta);
  void merge_group_report(NodeId node, const GroupReport& report);
  void remove_groups(const Topic& topic);
  void update_node_groups(GroupId group, const Assignment* previous, const Assignment& assignment);
  // Defined in group_signature.cpp.
  void classify_group(GroupId group) const;
  void invalidate_classes(TopicId id) const;

  ClusterMetadata metadata_;
  std::deque<MetadataDelta> changes_;
  std::map<NodeId, NodeObservation> nodes_;
  // Shared, so that a copy of the view is cheap.
  absl::flat_hash_map<GroupId, std::shared_ptr<const GroupObservation>> groups_;
  absl::flat_hash_map<GroupId, MonotonicTime> primary_loss_times_;
  std::set<NodeId> down_nodes_;
  std::set<GroupId> mismatched_groups_;
  std::set<NodeId> forked_nodes_;
  std::uint64_t last_observation_id_ = 0;
  // Both are built on demand, and then follow each change.
  mutable std::map<NodeId, std::vector<GroupId>> groups_by_node_;
  mutable GroupClasses classes_;
};

}  // namespace vrlog::control
