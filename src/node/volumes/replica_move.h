#pragma once

#include "node/volumes/segment_copier.h"
#include "replica/lifecycle/replica_set.h"

namespace vrlog::node {

// Moves a partition's replica to another volume of its shard. The replica keeps its identity, and
// its peers see a restart: it runs while its segments are copied, and is closed for the last ones.
//
// Until the target has everything, its record is a placeholder: that of an empty learner. It gets
// the member's record only once the source has a durable move marker, so at most one copy can run,
// whichever volumes a boot finds. See storage/move_marker.h.
class ReplicaMove {
 public:
  // Whether the replica's durable state and its log in memory are all that it has promised.
  static bool can_move(const replica::HostedReplica& replica, const storage::ShardStore& store);

  ReplicaMove(GroupId group, replica::ReplicaSet& source, replica::ReplicaSet& target);

  GroupId get_group() const { return group_; }
  bool is_finished() const { return step_ == Step::kFinished; }
  void handle_tick();
  // Gives up the move if the replica no longer runs. Call it before creating one for the group.
  void check_source();
  // Precedes ReplicaSet::abandon_replicas of any set.
  void handle_volume_failure(const replica::ReplicaSet& set);

 private:
  enum class Step : std::uint8_t {
    // In these three, the source runs.
    kCopying,
    kAwaitingCheckpoint,
    kReadingCheckpoint,
    kClosingSource,
    kWritingTarget,
    kMarkingSource,
    // In these two, the group belongs to the target's set.
    kActivatingTarget,
    kRemovingSource,
    kReopeningSource,
    kFinished,
  };

  Task guard_step(Task step);
  // Returns whether the source can be closed now. Otherwise it works toward that.
  bool prepare_source(replica::HostedReplica& replica);
  void read_checkpoint(const format::CheckpointId& id);
  void close_source(const replica::HostedReplica& replica);
  void write_target();
  void mark_source();
  void activate_target();
  void remove_source();
  void start_target();
  void cancel_move(std::string_view reason);
  // The failed volume has the write that decides which copy is the member, so neither may run.
  void suspend_move(replica::ReplicaSet& failed_set, replica::ReplicaSet& remaining_set);

  GroupId group_;
  // Null once the volume has failed.
  replica::ReplicaSet* source_;
  replica::ReplicaSet* target_;
  Step step_ = Step::kCopying;
  FormatVersion format_version_;
  storage::MoveMarker marker_;
  MonotonicTime preparation_deadline_;
  std::unique_ptr<SegmentCopier> copier_;
  vsr::BootState boot_;
  std::optional<storage::RecoveredCheckpoint> checkpoint_;
  // Replaced to drop the callbacks of a cancelled step.
  std::optional<Lifetime> lifetime_{std::in_place};
};

}  // namespace vrlog::node
