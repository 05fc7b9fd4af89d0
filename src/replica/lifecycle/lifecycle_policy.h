#pragma once

#include "replica/lifecycle/lifecycle_facts.h"
#include "vsr/messages.h"

// Decides what happens to a node's copy of a group. It does no I/O, and reads no clock.
namespace vrlog::replica {

enum class DeletionReason : std::uint8_t {
  kTopicPurged,
  // A serving primary has been compared with the copy, and what it may lack is archived.
  kHistoryVerified,
  kArchived,
  // Another copy on this node replaces it.
  kSuperseded,
};

std::string_view get_name(DeletionReason reason);

// Permits the deletion of a copy. Only plan_lifecycle_step creates one, and every function that
// deletes a copy takes one.
class DeletionProof {
 public:
  DeletionReason get_reason() const { return reason_; }
  bool operator==(const DeletionProof&) const = default;

 private:
  friend class LifecyclePlanner;

  explicit DeletionProof(DeletionReason reason) : reason_(reason) {}

  DeletionReason reason_;
};

namespace step {

struct Wait {};

struct Found {
  FormatVersion format_version;
  // The founder missed the founding, or its disk was rolled back. It starts as after a boot.
  bool is_late = false;
};

struct CreateLearner {};

// Ends a suspension and a departure.
struct Resume {};

// Ends a suspension that began a reincarnation, and lets a waiting sole member check its epoch.
struct Run {};

// Passes the assignment to the replica again, and plans with the result.
struct ApplyAssignment {};

// Begins or continues a departure.
struct Suspend {
  MonotonicTime removal_time;
};

// Starts a comparison with primary, unless one is running.
struct VerifyHistory {
  NodeId primary;
};

// Lets a forked replica apply its committed entries, so that a checkpoint holds them.
struct ApplyEntries {
  bool should_checkpoint = false;
};

// Suspends the replica, compares it with primary, and writes a checkpoint to its directory.
struct PrepareReincarnation {
  NodeId primary;
};

// Discards the log. The new incarnation keeps the checkpoint and the segments.
struct Reincarnate {
  DeletionProof proof;
};

struct Archive {
  bool is_unverified = false;
};

// Plans for the standby of a ContestedCopy as a SupersededCopy.
struct SupersedeStandby {};

struct Delete {
  DeletionProof proof;
  // A learner with a new incarnation takes over the slot.
  bool should_create_learner = false;
};

}  // namespace step

using LifecycleStep =
    std::variant<step::Wait, step::Found, step::CreateLearner, step::Resume, step::Run,
                 step::ApplyAssignment, step::Suspend, step::VerifyHistory, step::ApplyEntries,
                 step::PrepareReincarnation, step::Reincarnate, step::Archive,
                 step::SupersedeStandby, step::Delete>;

struct LifecycleTime {
  MonotonicTime now;
  Duration failure_timeout{};
};

// TickedCopy and SupersededCopy need neither assignment nor time.
LifecycleStep plan_lifecycle_step(const SlotFacts& slot, const AssignmentFacts& assignment = {},
                                  LifecycleTime time = {});

// Updates departure with a heartbeat that a suspended replica has received from sender.
void observe_heartbeat(Departure& departure, NodeId sender, const vsr::Heartbeat& heartbeat,
                       const AssignmentFacts& assignment, LifecycleTime time);

}  // namespace vrlog::replica
