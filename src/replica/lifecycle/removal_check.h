#pragma once
#include <optional>
#include <set>

#include "replica/host/hosted_replica.h"

namespace vrlog::replica {

// Decides, on a primary, whether a reconfiguration may drop a node's copy of the group. Each member
// that remains must first read back its records. A read that finds damage starts a repair, for
// which the departing members are still donors.
class RemovalCheck {
 public:
  RemovalCheck(const ReplicaContext& context, const HostedReplica& replica);

  // Advances the check by one step. Returns true once every caught-up replica of new_members, and a
  // majority of them, has passed.
  bool verify_members(const std::vector<format::Member>& new_members,
                      const std::vector<vsr::ReplicaProgress>& progress);

 private:
  struct MemberState {
    // The member's records below this offset are intact or expired.
    Offset verified_offset;
    std::set<format::RangeFile> verified_files;
    bool is_reading = false;
    bool has_failed = false;
  };

  // Extends the check to the records that were appended during a long round. Returns false if the
  // finished round was the last.
  bool start_next_round();
  bool have_agreed_state(const std::vector<format::Member>& new_members) const;
  bool verify_records(const format::Member& member);
  std::optional<format::RangeFile> find_unverified_file(const MemberState& state) const;
  void read_records(const format::Member& member, TransferLimiter::Permit permit);
  void finish_read(MemberState& state, NodeId node, const Result<>& result);

  const ReplicaContext& context_;
  const HostedReplica& replica_;
  HistoryVerifier verifier_{context_.caller, replica_.get_group()};
  // Later records are written during the round, from entries whose checksums were just verified.
  Offset end_offset_;
  MonotonicTime round_start_time_;
  std::size_t round_number_ = 1;
  std::map<std::pair<NodeId, Incarnation>, MemberState> members_;
  Lifetime lifetime_;
};

}  // namespace vrlog::replica
