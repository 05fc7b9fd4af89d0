#pragma once

#include "io/clock.h"
#include "kafka/coordinator/queries.h"
#include "kafka/coordinator/reply_queue.h"

namespace vrlog::kafka {

// Runs Kafka's classic rebalance protocol for one group, on the primary. Its record is ahead of the
// replicated one; timeouts and waiting requests exist only here, and start anew on a new primary.
class ConsumerGroup {
 public:
  // max_part_size limits the encoded size of the members, and that of their assignments.
  ConsumerGroup(GroupRecord record, std::size_t max_part_size, const io::Clock& clock,
                ReplyQueue& replies);

  void join_member(const JoinQuery& query, Requester requester);
  void sync_member(const protocol::SyncGroupRequest& request, Requester requester);
  bool is_sync_pending(const std::string& member_id) const;
  protocol::KafkaError record_heartbeat(const protocol::HeartbeatRequest& request);
  protocol::KafkaError remove_leaving_member(const protocol::LeavingMember& member);
  protocol::KafkaError admit_commit(const CommitQuery& query);
  void check_timeouts();
  // Before this time check_timeouts does nothing, unless a member joins, syncs or leaves.
  MonotonicTime get_next_deadline() const;
  bool has_requesters() const;
  // Answers kNotExecuted to every waiting request.
  void release_requesters();

  // Does nothing unless member_id is a member.
  void set_join_version(const std::string& member_id, CoordinatorVersion version);
  // Returns the lowest version unless the static member has joined under this primary.
  CoordinatorVersion get_join_version(const std::string& instance_id) const;

  const GroupRecord& get_record() const { return record_; }
  // Returns whether the record must be replicated, and resets that.
  bool take_change() { return std::exchange(is_changed_, false); }
  void mark_changed() { is_changed_ = true; }
  // Whether the record is all the state that the group has.
  bool is_idle() const { return sessions_.empty() && issued_member_ids_.empty(); }

 private:
  // One for each member of record_.
  struct MemberSession {
    MonotonicTime expiry_time;
    // One session timeout after a failover. The member's next request usually resets it.
    std::optional<MonotonicTime> reconnection_time;
    CoordinatorVersion join_version;
    Requester join_requester;
    Requester sync_requester;
  };

  // Returns the member ID under which instance_id is registered, or null.
  const std::string* find_static_member(const std::optional<std::string>& instance_id) const;
  protocol::KafkaError check_identity(const std::string& member_id,
                                      const std::optional<std::string>& instance_id) const;
  protocol::KafkaError check_generation(const auto& request) const;
  void record_commit(const std::string& member_id);
  protocol::KafkaError check_join(const JoinQuery& query, const std::string& replaced_id,
                                  const MemberRecord& member) const;
  bool is_supported_by_others(std::string_view protocol_name, const std::string& member_id) const;

  void replace_static_member(const std::string& old_id, const std::string& new_id,
                             MemberRecord member, Requester requester);
  void answer_static_join(std::string_view old_id, const std::string& member_id,
                          Requester requester);
  void wait_for_join(const std::string& member_id, MemberRecord member, Requester requester);
  void store_member(const std::string& member_id, MemberRecord member);
  void erase_record(const std::string& member_id);
  // Answers the waiting requests of the member with error.
  void erase_member(const std::string& member_id, protocol::KafkaError error);
  // Removes the members that satisfy predicate(member, session), and returns whether there were
  // any.
  bool erase_members(auto predicate);
  void extend_session(const std::string& member_id);

  void restart_phase_timeout();
  void start_phase(GroupPhase phase);
  void start_rebalance();
  void complete_join_if_ready();
  std::string select_protocol() const;
  protocol::JoinGroupResponse make_join_response(const std::string& member_id) const;
  protocol::SyncGroupResponse make_sync_response(const std::string& member_id) const;

  GroupRecord record_;
  const std::size_t max_part_size_;
  const io::Clock& clock_;
  ReplyQueue& replies_;
  std::map<std::string, MemberSession> sessions_;
  // Member IDs by instance ID.
  std::map<std::string, std::string> static_members_;
  // IDs that were sent with kMemberIdRequired, and when they expire.
  std::map<std::string, MonotonicTime> issued_member_ids_;
  // The encoded size of the members, without assignments.
  std::size_t membership_size_ = 0;
  // The first join of a group waits for further members until then.
  MonotonicTime earliest_join_time_;
  MonotonicTime phase_deadline_;
  bool is_changed_ = false;
};

}  // namespace vrlog::kafka
