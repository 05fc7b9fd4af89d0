#pragma once

#include "io/clock.h"
#include "kafka/coordinator/consumer_group.h"
#include "kafka/coordinator/coordinator_state.h"
#include "vsr/state_machine.h"

namespace vrlog::kafka {

// A group that the primary holds in memory.
struct ActiveGroup : ConsumerGroup {
  using ConsumerGroup::ConsumerGroup;

  // The number of the proposal that holds the group's latest change.
  std::uint64_t last_proposal = 0;
  // Replaces entries of GroupContent::origins, which lacks the unapplied changes.
  OriginMap origins;
  // The offsets that changes up to last_proposal have set or, with no value, deleted.
  std::map<GroupId, std::optional<CommittedOffset>> proposed_offsets;
  // When the coordinator next checks its timeouts.
  MonotonicTime check_time;
};

// A query can reach the primary long after its client has abandoned it. This class assigns the
// versions of changes, and finds the queries that are too old to execute.
class QueryFence {
 public:
  QueryFence(const io::Clock& clock, const vsr::StateMachineHost& host,
             const CoordinatorState& state, const std::map<std::string, ActiveGroup>& groups)
      : clock_(clock), host_(host), state_(state), groups_(groups) {}

  void start_leading() { start_version_ = deletion_version_ = assign_version(); }
  CoordinatorVersion assign_version();
  CoordinatorVersion get_start_version() const { return start_version_; }
  // Returns the version of a group's deletion.
  CoordinatorVersion record_deletion() { return deletion_version_ = assign_version(); }

  // Each returns whether the query would undo a change after known_version. Member IDs and
  // generations fence the queries that have no overload.
  bool would_undo_change(const auto& /*query*/, CoordinatorVersion /*known_version*/) const {
    return false;
  }
  bool would_undo_change(const CommitQuery& query, CoordinatorVersion known_version) const;
  bool would_undo_change(const DeleteQuery& query, CoordinatorVersion known_version) const;
  bool would_undo_change(const DeleteOffsetsQuery& query, CoordinatorVersion known_version) const;
  bool would_undo_change(const JoinQuery& query, CoordinatorVersion known_version) const;
  bool would_undo_change(const protocol::LeaveGroupRequest& request,
                         CoordinatorVersion known_version) const;

  // Returns whether the offset of partition has been committed or deleted after version.
  bool has_later_change(const std::string& group_id, GroupId partition,
                        CoordinatorVersion version) const;
  // Returns whether the member has committed one of the offsets on a newer connection. This also
  // fences a connection whose node cannot see that the client has left it.
  bool is_superseded(const CommitQuery& query) const;
  // Returns whether the member has committed one of the offsets on another connection after
  // arrival_version, so that the client may have sent query first.
  bool has_concurrent_commit(const CommitQuery& query, CoordinatorVersion arrival_version) const;

 private:
  // Returns the origins of a group's offsets, the newer map first.
  std::vector<const OriginMap*> list_origin_maps(const std::string& group_id) const;
  // Returns whether the offset of one of partitions has an origin that satisfies predicate.
  bool has_origin(const std::string& group_id, const auto& partitions, auto predicate) const;
  CoordinatorVersion get_static_member_version(const std::string& group_id,
                                               const auto& member) const;

  const io::Clock& clock_;
  const MonotonicTime start_time_ = clock_.get_monotonic_time();
  const vsr::StateMachineHost& host_;
  const CoordinatorState& state_;
  const std::map<std::string, ActiveGroup>& groups_;
  // Never reset, because a replica can resume leading in one leader epoch.
  std::uint64_t version_sequence_ = 0;
  // Above the versions of all earlier primaries.
  CoordinatorVersion start_version_;
  // No group was deleted after this version.
  CoordinatorVersion deletion_version_;
};

}  // namespace vrlog::kafka
