#pragma once

#include <map>

#include "format/failure_codes.h"
#include "replica/group_type.h"
#include "replica/lifecycle/lifecycle_policy.h"

// What a ReplicaSet needs from the layer that reads the cluster metadata.
namespace vrlog::replica {

class HostedReplica;

struct ProblemReport {
  // Empty if there is no problem.
  std::string reason;
  ReplicaProblem code = ReplicaProblem::kOther;

  bool operator==(const ProblemReport&) const = default;
};

// Steers the successive replicas of one group in one ReplicaSet.
class GroupFollower {
 public:
  virtual ~GroupFollower() = default;

  // Passes the topic's settings to a replica that is about to start.
  virtual void configure_replica(HostedReplica& replica) = 0;
  // Passes the settings and the assignment, which must exist, to a running replica.
  virtual void apply_assignment(HostedReplica& replica) = 0;
  // Lets a waiting sole member resume once its group cannot have entered a later epoch.
  virtual void confirm_current_epoch(HostedReplica& replica) = 0;
  // The operator declares that the epoch of a waiting sole member is its group's latest.
  virtual void confirm_restore(const HostedReplica& replica) = 0;
  virtual void run_periodic_tasks(HostedReplica& replica) = 0;

  // Returns whether the replica, which is the primary, may start to serve requests.
  virtual bool prepare_leading(HostedReplica& replica) = 0;
  // The replica's primary changed, or it started or stopped leading.
  virtual void handle_primary_change(HostedReplica& replica) = 0;
  // If the replica is the primary, moves its group toward the assignment.
  virtual void reconcile_primary(HostedReplica& replica) = 0;
  // Whether reconcile_primary needs every tick.
  virtual bool has_running_timer() const = 0;
  // Returns for how long after its last call reconcile_primary has nothing to do, unless the
  // replica has an event or the metadata changes.
  virtual Duration get_idle_duration() const = 0;
  // Reports a group that the replica leads to the control group, or withdraws that report.
  virtual void report_group(const HostedReplica& replica) = 0;
  // Precedes the destruction of the replica.
  virtual void release_replica() = 0;
};

class AssignmentSource {
 public:
  virtual ~AssignmentSource() = default;

  virtual const GroupType& get_group_type(GroupId group) const = 0;
  virtual std::unique_ptr<GroupFollower> create_group_follower(GroupId group) = 0;

  // The result is valid until the metadata changes. Without metadata, it is AssignmentFacts{}.
  virtual AssignmentFacts get_assignment_facts(GroupId group) const = 0;
  // Whether an operator has drained this process.
  virtual bool is_excluded_from_leading() const = 0;

  // Whether a volume of this shard has failed with the group's replica.
  virtual bool is_replica_lost(GroupId group) const = 0;
  // Precedes the creation of a founder. Returns whether that founder has never existed. If not,
  // end_unproven_founding must follow once its record is durable.
  virtual bool begin_founding() = 0;
  virtual void end_unproven_founding() = 0;
  // What begin_founding would return.
  virtual bool is_founding_proven() const = 0;
  // Precedes the removal of a replica that the present metadata no longer needs.
  virtual void record_removal() = 0;

  // A problem that has ended has an empty reason.
  virtual void report_problems(std::map<GroupId, ProblemReport> changes) = 0;
  // node is about to become the primary of a group that this node leads.
  virtual void prepare_handover(NodeId node) = 0;
  virtual void stop_node(const Error& error) = 0;
};

}  // namespace vrlog::replica
