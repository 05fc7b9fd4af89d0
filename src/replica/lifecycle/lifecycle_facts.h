#pragma once

#include <optional>
#include <variant>

#include "base/time.h"
#include "format/entry.h"
#include "format/membership.h"

// The inputs of plan_lifecycle_step.
namespace vrlog::replica {

// What the cluster metadata says about one group on this node.
struct AssignmentFacts {
  // Null if the group has no assignment.
  const format::Membership* membership = nullptr;
  bool is_member = false;
  // This node is a member or a target.
  bool includes_node = false;
  bool is_topic_purged = false;
  // The metadata includes every change from before this process booted, or the group is the control
  // group, which has no other group to ask.
  bool is_current = false;
  // The primary in the leader table.
  std::optional<NodeId> leader;
  FormatVersion format_version;
  FormatVersion founding_format_version;
};

// The shard has no copy of the group.
struct AbsentCopy {
  // The identity with which this disk would found the group.
  format::Member founder;
  // A volume of this shard has failed with the group's replica.
  bool is_lost = false;
};

// The files of the copy are being created, replaced or removed.
struct ChangingCopy {};

// What the heartbeats have shown since the metadata stopped naming this node for the group.
struct Departure {
  // Set while the replica is suspended for its removal.
  std::optional<MonotonicTime> removal_time;
  // The last heartbeat of a serving primary.
  MonotonicTime served_time;
  NodeId serving_node;
  // That heartbeat's view, unless a later one has shown that the group does not serve in it.
  std::optional<format::EpochView> serving_view;
  // The primary's last head before removal_time, until that is committed.
  std::optional<Op> awaited_commit;
  // The highest epoch of any heartbeat.
  MembershipEpoch heard_epoch;
};

// A running replica that has just received its assignment.
struct AssignedCopy {
  // These two describe the replica's own membership.
  MembershipEpoch epoch;
  bool is_member = false;
  // A restore has lost the assignment's epoch, so a node that has left can have the only copy.
  bool is_assigned_epoch_lost = false;
  bool is_forked = false;
  // A serving primary has recently been compared with the replica, and showed no fork.
  bool is_history_verified = false;
  Departure departure;
};

// A running replica at its periodic tick. Its steps do not depend on the AssignmentFacts.
struct TickedCopy {
  bool is_primary = false;
  // The primary of the replica's view. It is set only with needs_new_incarnation.
  NodeId view_primary;
  // The replica is departing or has lost the assignment's epoch, which can end without new
  // metadata.
  bool awaits_assignment_change = false;
  bool is_forked = false;
  // An operator has resolved the fork against this replica.
  bool is_fork_resolved = false;
  bool needs_new_incarnation = false;
  bool is_history_verified = false;
  // The replica's own directory holds a durable checkpoint of every applied entry.
  bool is_checkpointed = false;
};

// The result of comparing an unusable replica with a serving primary.
enum class UnusableVerdict : std::uint8_t {
  // The primary can read everything that the replica has.
  kRedundant,
  kDifferent,
  // The replica may have committed entries that the primary lacks.
  kUnverified,
};

// Its durable record or checkpoint is lost, or its move was interrupted.
struct UnusableCopy {
  // An operator has confirmed that the copy is newer than a restored backup.
  bool is_archiving_confirmed = false;
  // Its directory has just become an archive.
  bool is_archived = false;
  std::optional<UnusableVerdict> verdict;
  // The sender of a heartbeat that has just shown a serving primary, and the time since the first.
  std::optional<NodeId> serving_primary;
  Duration serving_duration{};
};

// A running replica, for whose group another volume of the shard has a closed learner.
struct ContestedCopy {
  const format::Membership* membership = nullptr;
  format::Member standby;
  bool is_forked = false;
  // The running replica votes, and is known to have lost no write.
  bool is_fresh_voter = false;
};

// A copy that does not run, and has a successor on another volume of this node.
struct SupersededCopy {
  // It is an empty learner, such as the target of an unfinished move.
  bool is_empty = false;
  // The successor is the current copy of the same member, or has replaced it in a later epoch.
  bool is_replaced = false;
  // It has stopped at a fork, so no successor has its history.
  bool is_forked = false;
  bool is_archived = false;
};

using SlotFacts = std::variant<AbsentCopy, ChangingCopy, AssignedCopy, TickedCopy, UnusableCopy,
                               ContestedCopy, SupersededCopy>;

}  // namespace vrlog::replica
