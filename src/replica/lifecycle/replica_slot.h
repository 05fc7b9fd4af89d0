#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "replica/host/hosted_replica.h"
#include "replica/lifecycle/assignment_source.h"
#include "replica/lifecycle/unusable_segments.h"

namespace vrlog::replica {

enum class SlotState : std::uint8_t {
  kOpened,
  kRunning,
  // Its files are being created, replaced or removed.
  kChanging,
  // Its durable record or checkpoint is lost, or its move was interrupted. Its segments are kept
  // until they have been compared with those of a serving primary.
  kUnusable,
};

// One group's copy in a ReplicaSet. It outlives the replicas that successively run on the copy.
struct ReplicaSlot {
  // Returns the facts for plan_lifecycle_step after a change of the assignment.
  SlotFacts get_facts(NodeId node_id) const;
  // The same at a tick. The replica must run.
  TickedCopy get_tick_facts() const;
  UnusableCopy get_unusable_facts() const;
  // Updates is_assigned_epoch_lost after the replica has received assigned as a hint.
  void update_lost_epoch(const format::Membership& assigned);

  bool needs_loss_confirmation() const;
  // Returns why the copy does not vote in a started view.
  ProblemReport describe_problem() const;

  SlotState state = SlotState::kChanging;
  std::unique_ptr<HostedReplica> replica;
  // Present once a replica has been opened.
  std::unique_ptr<GroupFollower> follower;
  std::unique_ptr<UnusableSegments> unusable_segments;
  Departure departure;
  // The earliest pending timer that activates an idle replica or reconciles an unusable one.
  MonotonicTime wake_time = MonotonicTime::max();
  // The members that the NodeMonitor watches for this replica.
  absl::InlinedVector<NodeId, 4> watched_nodes;
  // See ReplicaOwner::set_needs_repair.
  bool needs_repair = false;
  // The replica has needed repair since a time at which it did not lead. A primary that finds
  // damage keeps its view, because the other members may have damage that they have not found.
  bool avoids_leading = false;
  // The reason for kUnusable is an interrupted move.
  bool is_moved = false;
  // Set by an operator, until the directory is archived or a primary serves.
  bool is_archiving_confirmed = false;
  // See AssignedCopy.
  bool is_assigned_epoch_lost = false;
};

}  // namespace vrlog::replica
