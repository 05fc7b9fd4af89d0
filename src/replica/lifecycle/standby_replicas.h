#pragma once

#include "replica/lifecycle/replica_set.h"

namespace vrlog::replica {

// A boot can find a group's member on a disk that has returned, and on another the learner that was
// replacing it. Only the group knows whether it has promoted that learner. The member therefore
// runs, and the learner's files stay closed until the group shows which of the two it has.
class StandbyReplicas {
 public:
  // on_removed follows the removal of a standby's files.
  explicit StandbyReplicas(Function<void(GroupId)> on_removed)
      : on_removed_(std::move(on_removed)) {}

  // The store of set has learner, and set has no slot for it.
  void add_standby(ReplicaSet& set, storage::RecoveredReplica learner);
  std::vector<GroupId> list_groups() const;
  // Replaces the running replica in active_set with the standby, or removes the standby, or waits.
  void reconcile_standby(GroupId group, ReplicaSet& active_set);
  // No set has group. Returns false if it has no standby either.
  bool start_standby(GroupId group);
  // While this is true, no move may create a replica in a standby's store.
  bool is_changing_files() const;
  void handle_volume_failure(const ReplicaSet& set);

 private:
  struct Standby {
    ReplicaSet& set;
    storage::RecoveredReplica learner;
    bool is_being_removed = false;
  };

  void remove_active_replica(GroupId group, ReplicaSet& active_set, DeletionProof proof);
  void remove_standby(Standby& standby);

  Function<void(GroupId)> on_removed_;
  std::map<GroupId, Standby> standbys_;
};

}  // namespace vrlog::replica
