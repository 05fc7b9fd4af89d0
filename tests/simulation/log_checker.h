#pragma once

#include <map>
#include <set>

#include "deletion_checker.h"
#include "format/durable_state.h"

namespace vrlog::simulation {

// Knows what every disk has stored, and checks each claim of a commit against it: a committed entry
// has been on a majority's disks, and all committed entries of a group form one chain. Like all
// checkers, it aborts on a violation.
class LogChecker {
 public:
  void record_durable_entry(NodeId node, const format::Entry& entry);
  void record_durable_state(NodeId node, const format::DurableState& state);
  // An intact disk deletes a replica. Unless its topic is deleted, it must never be a member again.
  void record_removal(NodeId node, GroupId group);
  // No topic up to this ID is ever deleted.
  void set_last_permanent_topic(TopicId topic) { last_permanent_topic_ = topic; }
  // An old copy of a disk can hold replicas that it had deleted.
  void record_restore(NodeId node);
  // Returns the last entry of the log up to id that was prepared in view or earlier.
  format::EntryId find_head_in_view(GroupId group, format::EntryId id, format::EpochView view);
  // source names the evidence, for the message.
  void record_commit(GroupId group, format::EntryId id, std::string_view source);
  // A client has learned that the record containing text is at offset.
  void check_record_committed(GroupId group, Offset offset, std::string_view text);
  const DeletionChecker& get_deletion_checker(GroupId group) { return logs_[group].deletions; }

  // Returns the last state that node stored, or null.
  const format::DurableState* find_state(NodeId node, GroupId group) const;
  bool has_stored_entry(NodeId node, GroupId group, format::EntryId id);
  // Returns the highest view that any member holds now.
  format::EpochView find_highest_view(GroupId group);
  // Returns whether the log that ends at id conflicts with the committed one.
  bool is_abandoned(GroupId group, format::EntryId id);

 private:
  struct StoredEntry {
    format::Entry entry;
    std::set<NodeId> nodes;
  };

  struct GroupLog {
    std::map<format::EntryId, StoredEntry> entries;
    // committed[i] has op i + 1.
    std::vector<const format::Entry*> committed;
    std::map<MembershipEpoch, format::Membership> memberships;
    std::map<NodeId, format::DurableState> states;
    std::map<NodeId, Offset> offset_limits;
    std::set<format::Member> removed_replicas;
    DeletionChecker deletions;

    void check_members_exist(GroupId group) const;
    bool is_on_majority(const StoredEntry& stored) const;
  };

  std::map<GroupId, GroupLog> logs_;
  TopicId last_permanent_topic_ = kFirstUserTopic;
};

}  // namespace vrlog::simulation
